# N672: Loss on the last link down to a ToR is never alerted

- **State:** fixed
- **Kind:** late or missed
- **Test:** `tests/lab/sim/test_below_a_drained_leaf.py::test_a_lossy_last_link_is_paged`, `::test_a_last_link_that_is_lossy_on_the_way_up_is_paged`
- **Found by:** trying the neighbours of [N671](N671.md) in the simulator

**How it showed.** A ToR's other leaf was drained or off, and its remaining leaf lost 0.5% on the link to it. No alert came.

**Cause.** The leaf became the suspect, and waited for good: the ToR could have lost the same probes, and had no other link on which to be cleared. Only the ToR's own trial can prove such a link,
and the leaf's suspicion kept the ToR from being suspected.

**Fix.** A trial that waits for the far end of such a link opens one there (`Trials._needs_far_end`). The link is paged within about a second.

**Cost.** One more trial while it waits.

**On the way up** the ToR's own trial did not try the link if its other uplink was shut. It does now, once the probes for its hosts are shown to be spared (`last_uplink.spares_way_down`).
Without that condition, a whole ToR that sends no egress copies was put on the link: [N481](N481.md)'s test showed it.
