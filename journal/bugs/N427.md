# N427: A sound leaf is paged when a ToR with no working mirror has a dead uplink

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/test_side_by_side.py::test_no_leaf_is_named_for_the_replies_that_a_tor_without_a_mirror_drops`
- **Found by:** a tester of the core, on real processes

**How it showed.** A ToR dropped everything on one uplink, and had no mirror or lost it. Its other leaf was paged for 0.3% on its way down to that ToR. The first leaf could be too, with the wrong direction, rate and probes.

**Cause.** Half of the rack's runs were lost whole, with no copy after the leaf's. They might have been lost anywhere on the way home, so they were not weighed. About 1% of them also lacked the leaf's
copy by chance. Those were weighed, and with the rest gone nothing but the leaf explained them.

**Fix.** The share of each rack's probes that vanish so is kept (`evidence/unplaced.py`). A loss that lacks the leaf's copy is set against that share, times the chance that the copy went missing.
Without the fix both leaves were alerted in the test's case.

**Cost.** While that lasts, what a leaf drops with its copies is not seen by the probes for that one rack. The dead link itself is not paged, as for any switch without a mirror; nor is there a notice ([N429](N429.md)).

**An attempt that failed.** At first this was done however likely the leaf was to miss the copy. Under policed mirrors that hid a leaf's own loss of 11%
(`test_loud_loss_is_alerted_as_such_though_its_switchs_mirror_is_overrun[by the repeats of its losses]`). It is now done only where that chance is under a quarter.
