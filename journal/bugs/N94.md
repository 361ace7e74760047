# N94: Under a probe budget, loss far above a switch's floor is alerted late or never

- **State:** fixed
- **Kind:** late or missed
- **Test:** `tests/lab/sim/test_probe_budget.py::test_loss_far_above_the_floor_is_alerted_in_time_under_a_probe_budget`
- **Found by:** the audit

**How it showed.** In the audit's run `restores`, with a budget of 150 probes a second for each NIC, six of eight ToRs that lost 5% were not alerted
in 10 s, and four of those never. They read `partial`, and never `healthy`.

**Cause.** Such a budget has room for two new suspects at a time. A loud fault takes the screen's odds as high as they go at every switch on its
paths, and between equals the lowest number came first. So the borders and spines took both places in turn, for 5 s each.

**Fix.** Suspects that lose over 1% are taken in order of the share that they lose, and have eight places at least, since they need few probes.
Without the fix none of the test's four later faults is alerted; with it each takes under 3 s. The audit's run was not repeated.
