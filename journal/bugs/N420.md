# N420: A dead ToR below a dead spine is paged as a black hole on one link

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/test_side_by_side.py::test_a_dead_tor_below_a_dead_spine_is_not_put_on_one_link`, `::test_a_dead_tor_is_paged_below_its_leafs_only_spine_which_is_dead_too`, `::test_a_dead_tor_below_its_leafs_only_and_dead_spine_is_not_put_on_one_link`, `::test_a_tors_dead_link_below_a_dead_spine_is_named_as_a_link`
- **Found by:** a tester's lead, followed in the simulator

**How it showed.** A spine dies, and a second later a ToR below it. The ToR's alert said `blackhole`, with its other leaf, for as long as the run lasted. A restart of the localizer made no difference.
Where that was the leaf's only spine, the ToR was paged after 4 to 9 s, or never.

**Cause.** A link is dead if about as many routed probes die on it as should cross it. Half of those had died in the spine, so the link read as shut. And where none gets there, only one
link is in view, on which no weighing can tell the ToR from the link, and the link was not tried.

**Fix.** The probes that are expected on a link down allow for what known faults above it take (`Multipath.arriving`). A side's one link in view is tried as the fault (`weigh._link_in_view`).
Both tests failed without the fix. The ToR is now paged 0.4 to 0.7 s after it dies.

**Second fix.** In the second case the alert still named the link, since a leaf's port that drops everything left the same copies. Now a *detour* tells them apart: a loopback that goes down to another ToR,
up to the leaf that is cut off, down to this ToR, and back. If detours die on that link and pass on another of the same leaf, the link counts as dead, and the alert names the whole ToR. If they pass, the one
link is settled, so its alert's rate can be put right: it had stayed at a fifth of the true loss. The last two tests failed without this.

**Cost.** The dead ToR is paged after 1.2 s there. Up to 240 more loopbacks a second for each such link. A link that is shut while its leaf is cut off counts as dead if the ToR's other link then dies.
Plans can ask for a new route, so probers, analyzers and api nodes must be upgraded together with the localizers.
