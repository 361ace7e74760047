# DRN2: `drain-check` counts a bundle's members as up

- **State:** partly fixed
- **Kind:** wrong answer
- **Test:** `tests/api/repair/test_parts.py::test_a_drain_that_one_dead_member_would_make_unsafe_is_not_safe`; open: `tests/api/repair/test_parts.py::test_no_drain_is_safe_that_dead_members_in_several_bundles_would_make_unsafe`

**How it showed.** By reading. No probe shows which member it took, and a bundle's hash goes round one that is down.

**Fix.** A drain is `unknown` if it would be unsafe with any one bundle down to a single cable.

**Cost.** On a sound fabric, the drain of one of a rack's two bundles is now `unknown`. The answer says that the members are all that is left to check.

**Left.** Members that are down in several bundles at once can leave a rack under its share, though never cut off. To count each bundle as one cable would make every drain `unknown` where two tiers have bundles.
