# TRU1: A policed mirror whose copies all come seconds late reads healthy

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/localizer/test_healthy.py::test_a_known_policer_does_not_excuse_a_mirror_whose_copies_all_come_too_late`

**How it showed.** In the audit's run `crowded`, one of eleven ToRs whose copies were 2 to 7 s late read healthy.

**Cause.** Late copies show that a mirror is on, and a known policer excused any share of missing ones. That this ToR's limit was known is inferred.

**Fix.** A policer lets some copies through in time. One that misses over 98%, at which no alert may name its switch, is no excuse.
