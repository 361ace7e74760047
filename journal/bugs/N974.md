# N974: Under a tight probe budget, one of several loud faults is alerted late

- **State:** fixed
- **Kind:** late or missed
- **Test:** `tests/lab/sim/test_probe_budget.py::test_loss_far_above_the_floor_is_alerted_in_time_under_a_probe_budget`

**How it showed.** In the full test run, with the test unchanged. One of its five faults is late. No alert is false.

**Cause.** Under that budget only two unsure suspects were tried at a time, or eight if the screen had measured over 1% at them. It measures little with so few probes, and books a loss to the suspects on its path.
So sound leaves held the places for 5 s each, and the ToRs waited.

**Fix.** Under so tight a budget a strong suspect counts as a heavy one. The four ToRs are now paged within 2.6 s.
