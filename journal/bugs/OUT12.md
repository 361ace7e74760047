# OUT12: At 12,000 switches, a drill that cuts nodes off hangs

- **State:** open
- **Kind:** other
- **Test:** none yet

**How it showed.** In the audit's run `larkfield`, seed 470002, at `47bb90b4`, on 32 cores. A prober, an analyzer and an api node were cut off at second 38, for 6 s. Six minutes later they still were.
The drill's process had 19,950 threads, and 19,910 of its 20,000 open files.

**Likely cause.** The lab's relay has a thread for each connection, and during a cut each new one waits for a look at the cut nodes' sockets. Callers that give up call again. No stack was obtained, and no fix was tried.
