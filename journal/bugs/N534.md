# N534: The leading localizer's memory keeps growing among many faults

- **State:** open
- **Kind:** other
- **Test:** none: `python benchmarks/soak.py drills/crashes.yaml --minutes 60 --failing-nodes` shows it, and takes an hour
- **Found by:** an hour's run with failing nodes
- **Known issue:** With a new fault every 5 s, the leading localizer's memory grew by 250 MB in an hour, and had not been seen to level off. A standby takes over if you restart it.

**How it showed.** At bf9f303, on five shared cores, with 717 faults and a node paused or killed every 40 s. The localizer that was never killed went
from 320 MB after five minutes to 567 MB, in steps. No node ended by itself, none of 388,611 sampled outcomes was repeated or lost, and no alert was
false or changed. Five faults had no alert.

**Cause.** Not traced. It fell once, by 70 MB, so it may be buffers that grow when the machine is busy. No other process was still growing.
