# N850: After a restore, a mended switch still pages anew if there is other trouble nearby

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/test_restored_beside_trouble.py`
- **Found by:** testers of the clients and of the operator's tools

**How it showed.** With real processes. An alert was open in the backup and had been resolved since. After the restore it paged as critical if its switch was
congested, or below a lossy leaf, or its rack was stalled (P20, P18). [N720](N720.md) was meant to prevent that.

**Cause.** An alert stood on far less than it takes to fire one: on a few losses at its place, whoever's they were, on proved congestion, or on one moment in which
probes did not show it clean. And a localizer that had seen it resolved forgot that as soon as the switch had a new alert, such as a warning of congestion.

**Fix.** An alert stands only once this localizer has proved a fault there that is not congestion, by the check that every new alert passes; or if no probe has
passed its switch at all in 5 s or more. A warning of congestion stands as before.
Following an alert is too slow to prove a quiet fault, so one that no view stands by is probed hard whenever its place loses a probe.
A localizer remembers each switch's last resolution. It resolves the backup's alert again, and whatever is wrong there now gets an alert of its own.

In the simulator, with every node started anew, a fault of 0.1% or 0.5% that went on stood after 0.9 to 8.6 s in 24 runs, a third of them beside congestion and a
third in a stalled rack. Without the harder probing, one at 0.1% had not stood after 12 s. No mended switch stood in 15 runs of 25 s.

**Cost.** A fault that could not be alerted anew, such as bursts of loss that pass for the switch's congestion, is not posted to an Alertmanager that lacks it.
If every localizer was restarted, the backup's alert of a switch that is now congested stays in `/alerts` for as long as the congestion keeps it from being
shown clean. Alertmanager is told neither of it nor, meanwhile, of a change in the congestion.
