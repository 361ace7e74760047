# BRK5: Two racks' last shared leaf is reserved as `safe`, if its link is down as it is asked

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/repair/test_drains.py::test_a_link_that_would_be_two_racks_last_shared_leaf_is_not_reserved_while_it_is_down`
- **Found by:** an independent attempt to break the fix of [ASK8](ASK8.md), on real processes

**Cause.** Only the share of paths and ports was held against the other maintenance.

**Fix.** So are the shortest ways between racks.
