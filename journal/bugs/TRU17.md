# TRU17: Outages and heavy loss are called a black hole, and a whole switch is put on one link

- **State:** open
- **Kind:** wrong answer
- **Test:** none yet
- **Known issue:** Where mirrors are policed or ToRs end no IP-in-IP, an alert for the right switch can say `blackhole` for short outages or for loss of nearly 90%, or name only one of its links.

**How it showed.** Each alert named the right switch.

| run | what was said |
| --- | --- |
| seven faults above ToRs without IP-in-IP, at cfa9218c | a leaf's outages of 5 ms, which took 10% on the way up, were updated to `blackhole`. Another leaf's black hole was put on one link |
| `production:9600039`, all mirrors policed | a ToR's loss of 88% was called `blackhole` |
| `production:9600046`, likewise | a leaf's flapping 0.8% was called `blackhole`, and a spine's loss was put on one link |

**Cause.** Not traced. The last seed showed neither when it was run again to second 40, at 487dc2d1. `production:9600039` does show it there: the first page, 0.4 s after the fault began, said `blackhole` with a rate of 73%, and was never updated.
