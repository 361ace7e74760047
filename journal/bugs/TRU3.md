# TRU3: An all-clear that the ledger refuses begins its clean spell again

- **State:** fixed
- **Kind:** late or missed
- **Test:** `tests/localizer/alerts/test_rise_to_critical.py::test_an_all_clear_that_an_acknowledgement_forestalls_needs_no_second_clean_spell`

**How it showed.** In `failures:9000016` an alert was still open 60 s after its fault.

**Cause.** A standby took over with 42 clean seconds, and ended its trial as it sent the all-clear. That was not written, and the alert was adopted with no clean spell. An acknowledgement at that moment does the same.

**Fix.** The adopted trial gets the ended one's clean spell, and needs only new odds.
