# REP1: At full size, the slowest answers of `between` and `drain-check` take over a second

- **State:** open
- **Kind:** late
- **Test:** none; `benchmarks/repair_drill.py drills/larkfield.yaml` exits 1

**How it showed.** With four clients during a drill, the worst took 1.9 and 1.2 s. The medians were under 0.5 and 0.2 s. See [the timeline](../timeline.md).

**Likely cause, not shown.** Alone, `between` over a day takes 0.13 s of CPU without its reads of the ledger, so most of the time is spent waiting. It shares an interpreter with the other client
and with the saving of the timeline, and each client came near the 35% share after which `readers/turns.py` delays it. To keep the hours that have ended decoded would save most reads, and a third of the CPU. No fix was tried.
