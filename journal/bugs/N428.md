# N428: A mended ToR's alert stays open while its leaf, in maintenance, loses on their link

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/test_side_by_side.py::test_a_link_whose_far_end_is_in_maintenance_does_not_keep_a_mended_switchs_alert_open`
- **Found by:** a tester of the core, on real processes, attacking the fix for [N421](N421.md)

**How it showed.** A ToR's fault ended, and then its leaf lost 5% on their link during planned work. The ToR's critical alert was still open 90 s later.

**Cause.** The link was left to its far end, but its losses stayed in the ToR's trial, and were taken for the old fault going on.

**Fix.** Once such a link is proved, the losses that it could have had are left out of that trial until the work ends (`Trial.worked_on`).

**Cost.** Meanwhile a fault of the whole switch that leaves the same copies is measured on its other links alone, and reads lower by that link's share.
