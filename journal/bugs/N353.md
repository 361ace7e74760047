# N353: Leaves are paged for a border's losses just after the spines' mirrors mend

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/test_sound_switches.py::test_no_leaf_is_named_for_a_dead_borders_losses_just_after_the_spines_mirrors_mend`
- **Found by:** a tester of the localizer's fixes

**How it showed.** In the simulator, in two settings. A border eats 30% of replies while the spines' mirrors go off for a second at a time: a sound leaf was paged in three seeds of six on `d24d86c`,
and in two on `06bed35`. A border is dead, and the policers on the spines' mirrors are taken away: one of six, and three. Each page came within a second of the mirrors' return.

**Cause.** While the spines copy nothing, a reply that the border eats is last seen at its leaf. `controls.is_side_clear` allows for that by the share of copies that the spines miss. It took their
share as it was at the check, and not as it had been when the probes were lost.

**Fix.** A neighbour that has a known fault beyond it counts at its worst since those losses began, as far back as 3 s.

**Cost.** A leaf that does lose replies beside such a border is alerted up to 3 s later after a gap in the spines' copies.

**Old and new.** The five runs that paged a leaf on `06bed35` page none. The test's case failed without the fix.
