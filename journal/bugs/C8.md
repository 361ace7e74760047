# C8: One 500 from a webhook that is coming back from an outage loses an alert

- **State:** fixed
- **Kind:** lost data
- **Test:** `tests/notify/test_lost_pages.py::test_one_500_from_a_receiver_that_is_coming_back_loses_no_event`

**How it showed.** The receiver never got `alert.firing`, if the same switch had a next event.

**Cause.** An event is set aside after 30 s of 500s, but `WebhookCourier._deliver` counted from the first failure of any kind.

**Fix.** Only 500s count towards the 30 s. (Commit 1bcef21.)

**Cost.** At first they had to come in a row, which could block a webhook for good: see [R4](R4.md).
