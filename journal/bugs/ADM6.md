# ADM6: The console's withdrawn `Passed` comes back when the later alert resolves

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/api/web/test_agreement.py::test_a_verification_that_passed_says_nothing_of_a_later_alert`

**How it showed.** An independent attempt to break the fix of UI1 found it, in a browser.

**Cause.** Only the alerts that were open at each draw were held against a pass.

**Fix.** The tab remembers each page that it has seen, for as long as it remembers the verification. A pass shows its time, for a tab that slept through a whole alert.
