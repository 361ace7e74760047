# OUT19: For 12 s after spines are added, a sound switch can be paged, and a faulty one late

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/test_changing_topology.py::test_faults_that_begin_just_after_a_planes_spines_became_new_ones_are_paged_rightly`

**How it showed.** On a real cluster, a tester moved a few switches in the topology file six times, and then gave a leaf 0.1% loss. It got a warning of 0.018%, and its page after 12 s.
Simulated with one or two spines moved, all six runs went wrong. Two paged both faults after 11 s, two put a ToR's loss on one link, one paged a sound leaf, and one raised an exception in the localizer.

**Cause.** A switch that changes places counts as a new one. Until its successor has learnt for 12 s, a decider hears of no loss whose path has a new switch, but still counts that probe at the others.
So faults seem quieter, and seem to spare the links that lead towards the new switches.
The exception came from weighing one link without the others' losses, when that left none.

**Fix.** If over a quarter of the uplinks of a switch above the racks lead to new switches, the decider writes no alert, and its successor takes over after 3 s. Switches then read `partial` for a few seconds, as after a start.
All twelve faults of the six runs were then paged rightly, within 2.4 s; with four of six spines really added, four of four within 2.7 s. A link that has no losses left is not weighed.

**Left.** A smaller share of new spines, or a new leaf, still makes loss seem lower: see [OUT20](OUT20.md).
