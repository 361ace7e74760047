# N94: Under a probe budget, loss far above a switch's floor is alerted late or never

- **State:** open
- **Kind:** late or missed
- **Test:** `tests/lab/sim/test_probe_budget.py::test_loss_far_above_the_floor_is_alerted_in_time_under_a_probe_budget`
- **Known issue:** With a tight `probing.budget`, even 5% loss can be alerted late or never; the switch reads `partial` meanwhile.

**How it showed.** In the audit's run `restores`, with a budget of 150 probes a second for each NIC, and one ToR's alert open all along. Of eight more ToRs that lost 5%, two at a time, six were not
alerted in 10 s, and four of those never. They read `partial`, `too_few_probes`, and never `healthy`. The one whose floor we read gave 0.1 to 0.2%.

In another run, with four racks and a budget of 300, a single such fault was not alerted in 100 s, and read `loss_not_located`. That run also had [N97](N97.md).

**Cause.** Not traced. In the simulator two such faults take 6 and 7 s with the budget, and 0.6 s with only the run's `nic_cap`. So it seems that follow-up gets too little of the budget.

**Not tried.** No fix was attempted.
