# N537: A capture that overflows is sent more copies

- **State:** fixed
- **Kind:** other
- **Test:** `tests/localizer/test_healthy.py::test_a_capture_that_overflows_is_not_sent_more_copies_for_it`
- **Found by:** the check from outside

**How it showed.** One pause of a second overflowed an analyzer's capture, and the copies rose from 1.1 to 2 million a second. On a machine without
room it stayed so for half a minute and more, with no switch healthy.

**Cause.** While a capture overflows every switch reads `mirror_lossy`, and each switch that reads so is watched with marked probes, to measure its
mirror again.

**Fix.** Those watches wait until no capture is swamped. The others go on. The test fails without the fix.
