# X12: Too few sound switches read healthy on a working day, and at full size

- **State:** open
- **Kind:** other
- **Test:** `tests/lab/sim/test_simulation.py::test_a_random_scenario_keeps_the_promises[every-kind]`, which is [N124](N124.md)'s; no small scenario was found for the figures below
- **Known issue:** On one 32-core machine, beside its lab and among 300 faults, 4% of a full-size fleet's sound switches read `partial`, and a fifth during a fault at a border; on 26 cores 9%, and on 21 most. So did 70% in a rolling upgrade with ERSPAN I.

[Sending evenly on a full machine](../even-sending.md) has the present causes and runs. What follows is older.

**Cause.** At full size the probers shed what `healthy` needs ([X13](X13.md)); in the simulator, where they need not, 1 to 3% of `larkfield` reads `partial`. With [top-ups](../top-ups.md), `tenth-production` has 5% and `half-production` 3%. [Cells](../cells.md) has the runs on separate machines.

**It does not show in the small.** With 26 switches and ERSPAN I, three leaves were switched off in turn, in maintenance. The median share
of healthy ones, among the switches not beside those leaves, was at least 80%.
