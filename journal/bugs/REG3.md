# REG3: Without IP-in-IP, too many probes that a pod's only leaf drops are undecided

- **State:** fixed
- **Kind:** other
- **Test:** `tests/lab/sim/test_total_loss.py::test_a_pods_only_leaf_that_drops_all_going_down_is_named_without_ip_in_ip`

**How it showed.** This test passed at `093fb3be`. Then 21,587 were undecided, where 18,596 were allowed. The racks were still paged.

**Cause.** That leaf makes no egress copy, and its ToRs get nothing to copy, so each of those outcomes is right. But 20,000 marked probes a second were sent into the cut, where they could show nothing.
Trials of quiet loss at the switches above drew those racks as often as any, and the two ToRs' own trials ran at the full rate. The commit that tipped the count was not looked for.

**Fix.** The first kind draw again if no probe has lately reached the rack. A ToR that takes all its probes is tried at 4,000 a second (`search/streams.py`). The first change alone left 16,646, where 15,437 were allowed.
