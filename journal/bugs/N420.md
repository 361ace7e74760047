# N420: A dead ToR below a dead spine is paged as a black hole on one link

- **State:** partly fixed
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/test_side_by_side.py::test_a_dead_tor_below_a_dead_spine_is_not_put_on_one_link`, `::test_it_is_paged_too_if_that_was_the_leafs_only_spine`; expected to fail: `::test_and_not_for_one_link_then_either`
- **Found by:** a tester's lead, followed in the simulator
- **Known issue:** If a dead spine cuts off one of a ToR's two leaves, and the ToR then dies, its alert names only its link to the other leaf.

**How it showed.** A spine dies, and a second later a ToR below it. The ToR's alert said `blackhole`, with its other leaf, for as long as the run lasted. A restart of the localizer made no difference.
Where that was the leaf's only spine, the ToR was paged after 4 to 9 s, or never.

**Cause.** A link is dead if about as many routed probes die on it as should cross it. Half of those had died in the spine, so the link read as shut. And where none gets there, only one
link is in view, on which no weighing can tell the ToR from the link, and the link was not tried.

**Fix.** The probes that are expected on a link down allow for what known faults above it take (`Multipath.arriving`). A side's one link in view is tried as the fault (`weigh._link_in_view`).
Both tests failed without the fix. The ToR is now paged 0.4 to 0.7 s after it dies.

**What is left.** In the second case the alert names the link. A leaf's port that drops everything leaves the same copies, for every probe that is sent. A loopback that went
down to another ToR, up to the leaf that is cut off, and down to this ToR would tell them apart. No order can ask for that route.
