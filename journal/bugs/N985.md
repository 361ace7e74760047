# N985: A prober that was frozen sends a few probes into a pause

- **State:** open
- **Kind:** other
- **Test:** none yet
- **Known issue:** A prober that is frozen while it sends may finish that send when it wakes, even during `probing pause`: 98 probes in one run.

**How it showed.** On real processes, prober-1 got SIGSTOP, probing was paused, and 2 s later it got SIGCONT. The lab counted 98 more probes in the next 9 s, in which prober-0 was also restarted, and none in the 29 s after that.

**Cause.** Likely, not traced: `prober/outlet.py` looks at the deadline between sends, and one send waits out the times of its trains. A check for each train would make the gap smaller, but a process can always be stopped just after a check.
