# N27: Without IP-in-IP, a leaf that cuts off its whole pod is not alerted

- **State:** open
- **Kind:** late or missed
- **Test:** `tests/lab/sim/test_total_loss.py::test_a_pods_only_leaf_that_drops_all_going_down_is_named_without_ip_in_ip`
- **Known issue:** Where no switch ends IP-in-IP, a leaf that drops everything for all of its racks is not alerted if they have no other leaf.

**How it showed.** No switch ends IP-in-IP, and a pod's only leaf drops all that goes down. No marked loss was logged.

**Cause.** Every host below it is silent, and a probe to a silent host is evidence against no switch. [N20](N20.md) lifts that only for a ToR.
No fix was tried.
