# SAFE11: An api node whose clock is ahead ends another's verification early

- **State:** fixed
- **Kind:** late or missed
- **Test:** `tests/repair/test_verify_results.py::test_a_verification_gets_its_whole_time_and_no_more`

**How it showed.** A review of the code found it. The first result stands.

**Cause.** Each node compared its own wall clock with the start that another had written.

**Fix.** Each times a verification from when it first saw it, by its monotonic clock. One that missed the start waits 3 s more.

**Cost.** A result comes up to a second later.
