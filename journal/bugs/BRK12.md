# BRK12: Ending a maintenance right after a passed `verify` pages for the mended link

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/notify/test_repair_desk.py::test_a_hold_outlasts_its_maintenance_once_the_link_is_clean_for_less_than_a_verification_takes`
- **Found by:** an independent attempt to break the fix of [CLI14](CLI14.md), on real processes

**Cause.** To come closer to P76, a hold was made to need 17 clean seconds, which is longer than a verification takes.

**Fix.** That was undone: it needs 10.
