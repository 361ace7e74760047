# NEAR1: Several quiet faults on neighbouring switches may never be paged

- **State:** fixed
- **Kind:** late or missed
- **Test:** `tests/lab/sim/test_quiet_loss_still_missed.py::test_four_lossy_spines_below_a_lossy_border_are_all_paged_in_time`

**How it showed.** The scenario of `test_bad_neighbours_are_named_and_not_the_sound_switch_between_them[neighbours-1]`, on seed 63500021, pages two of its five faults of 0.1%. So it did at `a1d2b46b`. On its own seed, ALR8's first mend lost all four spines, which waited on `margin` and `is_placed`.

**Cause.** The lossy border is proved first, and its fault then explains what the spines lose on their links to it. The rest of each spine's losses lie on its link to the other border.
That link cannot be named either, since the sound border's other links lose too: they lead to the other lossy spines. The next two seeds page all five.

**Fix.** One other link that plainly lost was already kept from accusing a link's far end. Now any number are, if the loss is random, the far end has no chips and two links remain: a fault of that switch would spare none.
On its own seed and three others all five faults are paged within 5.3 s. Most of the spines' pages name the link to the sound border, and list the spine itself as the other cause. They are not narrowed while the lossy border hides the other link.

**The wrongly listed probes are mended.** The border's page listed three probes that its spines had dropped with their copies. A probe whose link's far end loses on its other links too is now listed last
(`tests/localizer/test_listing.py::test_probes_lost_towards_a_neighbour_that_loses_on_its_other_links_too_are_listed_last`). It is not left out, since two lossy neighbours would then each wait for the other; the API says that either end may have dropped it ([N918](N918.md)).
