# N528: Black holes for replies at all ToRs of a pod are not all alerted

- **State:** open
- **Kind:** late or missed
- **Test:** `tests/lab/sim/test_side_by_side.py::test_black_holes_for_replies_at_all_tors_of_a_pod_are_both_named`
- **Found by:** a tester of the core
- **Known issue:** If every ToR of a pod has a black hole of over 1% for replies, some may not be alerted.

**How it showed.** In a pod of two ToRs, with black holes of 10% and 2%, one of the two was not alerted in 27 s.

**Cause.** The fix of [N423](N423.md). Where all switches beside it lose whole runs within a factor of 16, a leaf that the topology lacks may have
taken them.

**Not tried.** A narrower factor. It would risk N423's false pages, which are worse.
