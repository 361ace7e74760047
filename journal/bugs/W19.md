# W19: A leaf's outages above policed ToRs are never alerted

- **State:** fixed
- **Kind:** late or missed
- **Test:** `tests/localizer/test_loud_faults.py::test_a_leafs_outages_above_policed_tors_are_named_since_replies_die_there_too`

The same cause and fix as [M9](M9.md). Only loopbacks could be tied to the leaf, since a lost reply does not show which leaf it was bound
for, and the guard of [L2](L2.md) refused those. The case is now alerted in 4.6 s.
