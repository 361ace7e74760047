# N671: A dead ToR is never alerted while its other leaf is drained or off

- **State:** fixed
- **Kind:** late or missed
- **Test:** `tests/lab/sim/test_below_a_drained_leaf.py::test_a_dead_tor_is_paged_whole`, `::test_a_dead_tor_is_paged_with_its_last_link_where_no_detour_can_get_to_it`, `::test_a_dead_last_link_is_not_called_the_whole_tor`
- **Found by:** a tester of earlier fixes, on real processes

**How it showed.** Both uplinks of a leaf were shut, or its only spine was off, and then a ToR below it died. No alert came. In the simulator it was the same with the leaf itself off.

**Cause.** Only one link into the ToR is in view, and no weighing tells the ToR from that link. [N420](N420.md)'s ways out knew only of leaves that *faults* had cut off.

**Fix.** A switch also counts as cut off if every way down to it is shut and no routed probe comes (`Links.is_bypassed`). The one link in view is then tried as the fault, and detours through the drained leaf
tell whether the whole ToR is dead. On real processes it was paged 1.2 s after it died.

**Cost.** If the other leaf is off, nothing can tell a fault in the ToR from one on its last link. The alert then names the ToR with that link, as it does for a ToR that has only one.
So it does below a drained leaf, for a ToR that drops only some probes, with their copies, as they come in.
