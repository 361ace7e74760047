# N870: A leaf's loss on its way down is not alerted while its twin ends no IP-in-IP

- **State:** fixed
- **Kind:** late or missed
- **Test:** `tests/lab/sim/test_unplaced_loss.py::test_the_other_leaf_is_named_for_what_it_loses_on_all_of_its_links_down`
- **Found by:** a control for [N532](N532.md), in the simulator

**How it showed.** One of a pod's two leaves lost 1% on all of its links down. It was paged within 10 s in three runs of seven, counting one at 10.0 s.

**Cause.** Every loopback to those ToRs comes by that leaf, so the same loss in all of the ToRs fitted nearly as well. The trial's controls were more loopbacks.

**Fix.** Its controls are now routed probes, of which half go by the other leaf (`Streams._controls`). The same seven runs were paged after 2.1 to 9.8 s.

**Cost.** The racks below get more marked probes during the trial, within `nic_cap`.
