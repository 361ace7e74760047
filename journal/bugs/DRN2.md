# DRN2: `drain-check` counts a bundle's members as up

- **State:** partly fixed
- **Kind:** wrong answer
- **Test:** `tests/api/repair/test_parts.py::test_a_drain_that_one_dead_member_would_make_unsafe_is_not_safe`, `tests/api/repair/test_members.py::test_one_of_a_sound_racks_two_bundles_may_be_drained`; open: `tests/api/repair/test_parts.py::test_no_drain_is_safe_that_dead_members_in_several_bundles_would_make_unsafe`

**How it showed.** By reading. No probe shows which member it took, and a bundle's hash goes round one that is down.

**Fix.** With `repair.prometheus`, a drain counts the members whose links were up at the last scrape, in the 500 bundles nearest to its racks. One of a sound rack's two bundles is then `safe`, and members that are down add up.
Of the other bundles it allows for any one being down to a single cable.

**Cost.** Without link states, the drain of one of a rack's two bundles is `unknown`. Probes cannot do better: with a member down, every probe, reply and copy that hopsight reads is the same.

**Left.** Without link states, members that are down in several bundles at once can leave a rack under its share, though never cut off. To count each bundle as one cable would make every drain `unknown` where two tiers have bundles.
With them, so can a member that went down since the last scrape. The answer lists that under `untested`.
