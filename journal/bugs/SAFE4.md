# SAFE4: Two reservations leave two racks no common spine

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/repair/test_wirings.py::test_a_probers_leaf_is_no_way_between_two_racks`

**How it showed.** An independent test of the commands, on real processes, found it. With the prober under a leaf, `spine1:leaf2` and `spine2:leaf3` both passed. With probers in racks, so did three of a pod's four spine links.

**Cause.** Paths were counted to the probers' switches, as if those were the top. The prober's leaf then seemed to join the two spines.

**Fix.** `tiers.py` finds the top from the wiring.

**Cost.** About 80 ms for each topology of 12,000 switches, at its first question.
