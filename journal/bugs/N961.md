# N961: A dead link gets an all-clear once both of its ends have proved it

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/test_alert_life.py::test_a_link_that_one_end_is_alerted_for_does_not_page_again_from_the_other`
- **Found by:** the tests, once several changes were merged

**Cause.** The end without an alert explained the other end's losses away. Only a new proof there reset the alert's clean spell, and none came for 30 s.

**Fix.** The spell is the shorter of the two ends'.
