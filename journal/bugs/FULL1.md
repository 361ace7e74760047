# FULL1: At full size a few faults are paged late, one read healthy, and more switches read partial

- **State:** open
- **Kind:** wrong answer
- **Test:** none yet

**How it showed.** In three runs of `larkfield-production` at `fec32a2b`, four of 900 faults took 10.0 to 14.2 s; at `37749f4b` three did. On seed 63901, `tor-58-38` lost 0.1% towards its hosts and read healthy in one reading after its deadline.
On seed 63902, where the host withheld as little CPU from both, p99 rose from 6.6 to 9.5 s and `partial` from 12 to 17%. [The scoreboard](../scoreboard.md) has every run.

**Cause.** Not traced. Three runs cannot tell a cost from chance. The check for echoes and the stricter `healthy` are new in these runs.

**Fix.** None tried.
