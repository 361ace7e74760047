# N974: Under a tight probe budget, one of several loud faults is alerted late

- **State:** open
- **Kind:** late or missed
- **Test:** `tests/lab/sim/test_probe_budget.py::test_loss_far_above_the_floor_is_alerted_in_time_under_a_probe_budget`
- **Known issue:** Under a `probing.budget` of 150 probes a second, one of four ToRs that begin to lose 5% at once may be alerted late.

**How it showed.** In the full test run, with the test unchanged. One of its five faults is late. No alert is false.

**Cause.** Not traced. The test passed at `5743450`, and it is not known whether a change of rules or of the draws made it fail.
