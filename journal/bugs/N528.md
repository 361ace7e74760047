# N528: Black holes for replies at all ToRs of a pod are not all alerted

- **State:** partly fixed
- **Kind:** late or missed
- **Test:** `tests/lab/sim/test_side_by_side.py::test_black_holes_for_replies_at_all_tors_of_a_pod_are_both_named`; what is left: `tests/lab/sim/test_heavy_loss_still_missed.py::test_large_black_holes_for_replies_at_all_tors_of_a_pod_are_paged`
- **Found by:** a tester of the core
- **Known issue:** If every ToR of a pod has a black hole for replies that takes over half of one leaf's share, none may be alerted: a dead leaf that the topology lacks looks much the same.

**How it showed.** In a pod of two ToRs, with black holes of 10% and 2%, one of the two was not alerted in 27 s.

**Cause.** The fix of [N423](N423.md). Where all switches beside it lose whole runs within a factor of 16, a leaf that the topology lacks may have
taken them.

**Not tried.** A narrower factor. It would risk N423's false pages, which are worse.

**Fix.** An unlisted leaf would get its share of each ToR's replies, whether it lost them or not. So there is none where all but half of such a share are seen at the listed leaves (`unlisted._keeps_to_listed_links`).
One ToR that shows this clears the pod. Both holes are now paged, after 0.9 and 1.0 s. An unlisted leaf with a hole of 20% still gets no ToR paged.

**Not covered.** If every ToR loses over half a leaf's share, which is a sixth with two leaves, a dead unlisted leaf would look much the same, and none is named.
