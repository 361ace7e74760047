# PFC2: As a storm of pause frames ends, ports that only passed it on are named for some seconds

- **State:** partly fixed
- **Kind:** wrong answer
- **Test:** `tests/repair/test_pauses.py` has the api node's part. It showed in the audit `lossless`, at 207 switches
- **Found by:** the outside check of the promises

**How it shows.** In `lossless --seed 85742` each of six storms was named at its server's port within 6.1 s. But from about 1 s after four of them had ended, and for up to 5 s, as many as five ports between switches were listed as pauses too.
Alertmanager held those warnings, and the shipped route's wait of a minute kept them from becoming tickets. No switch was paged.

**Cause, by reading.** A port begins a pause if its loopbacks were late, and each port of the next switch has passed a quick one since. As a storm ends, the ports beyond can get their quick loopbacks before the port itself does, while its late ones are still recent.
In a larger fabric each port gets fewer loopbacks, so that lasts longer.

**Fix.** An api node lists a port between switches that turns up during or just after another pause only once it has lasted for 10 s. A node that has just started knows of no earlier pause.
The same seed was run again at `88889120`, and only its first four storms ended before its machine stalled. One port between switches was still named, for about a second, 15 s after the first had ended.

**A fix in the prober,** which was not tried: require a late loopback at the port that was sent after the ports beyond had turned quick.
