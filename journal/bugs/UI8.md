# UI8: A verification's pass outlives a fault that comes back

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/repair/test_relapses.py::test_the_pass_is_withdrawn_and_the_alert_pages_again_once`

**How it showed.** A cable passed, and failed again before its alert had resolved. The page still said "Passed", and nobody was paged.

**Cause.** The alert never closed, so no event was written, and a result was never looked at again.

**Fix.** A pass records the alerts that were open on its part. If one's probes lose again in three separate seconds, an api node withdraws the pass and appends an update with `grew: relapse`. Paging from the localizer for any fault that returns was rejected: a fault that flaps would page each time, and the localizer does not know who has been told that it is mended.
