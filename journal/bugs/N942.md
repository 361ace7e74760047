# N942: A switch that dies while hopsight is stopped for a change of topology is never paged

- **State:** fixed
- **Kind:** late or missed
- **Test:** `tests/ledger/test_ledger.py::test_a_view_keeps_which_mirrors_were_working`, `tests/localizer/test_new_topology.py::test_a_switch_that_dies_while_all_nodes_are_stopped_for_the_change_can_still_be_named`
- **Found by:** a tester acting as an operator, on real processes

**How it showed.** The nodes were stopped, a host was taken out of the topology, a spine or a ToR died, and the nodes were started. It read `unobserved`, and got no alert (3 runs of 3).
In one more run, on a starved machine, the dead ToR's leaf was paged for their link. That was not traced.

**Cause.** [N301](N301.md)'s fix names the working mirrors only while a change is due. A localizer that is stopped first never knows of one.

**Fix.** With the first of its views in a row, a localizer writes all switches' names under a key of their own. One with another topology reads the last view by them.

**Cost.** One more key in the ledger, written at each change of the localizer in charge. Views are no larger.
