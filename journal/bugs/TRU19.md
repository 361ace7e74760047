# TRU19: A link's alert can stay held back after its maintenance has ended

- **State:** open
- **Kind:** late or missed
- **Test:** `tests/notify/test_present_state.py::test_a_links_alert_is_held_back_only_until_its_maintenance_ends`
- **Found by:** a reading of the code against the promises

**How it shows.** P76 says that a link's maintenance keeps an alert from Alertmanager only until it ends. If the link has then been seen clean for 10 s, the open alert stays held back for up to a minute more. New loss pages within a second of being seen.

**Cause.** It is the fix of [CLI14](CLI14.md). An alert stays open for 30 to 50 s after its loss, and P20 forbids news of a fault that ended over 20 s ago.

**An attempt that failed.** To hold it only after 17 clean seconds paged for links that had just passed `verify` ([BRK12](BRK12.md)). To resolve the alert as the maintenance ends was not tried: it would clear a flapping fault.
