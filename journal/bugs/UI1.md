# UI1: A new alert shows the last repair's `Passed`

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/api/web/test_agreement.py::test_a_verification_that_passed_says_nothing_of_a_later_alert`

**How it showed.** In an independent test of the console, a link was repaired, verified and broken again, and the new alert's page showed the old green verdict.

**Cause.** The tab remembered a verification by its part alone.

**Fix.** An alert's page shows only its own verification. Any page withdraws `Passed` once an alert at that part pages. That goes by the alerts' `seq`, and by no clock.
