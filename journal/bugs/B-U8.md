# B-U8: The history hides an outage

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/notify/test_growing_alerts.py::test_no_page_gets_an_all_clear_until_the_alert_resolves_and_history_keeps_the_worst`
- **Found by:** a trial as a new user

**How it showed.** After B-U1's switch came back, SQL and the switch's page showed only loss on one cable.

**Cause.** Each showed an alert's last claim.

**Fix.** `Alert.worst` is shown beside it in SQL, the commands and the console. A first claim that was only vague, and was then narrowed, does not count.
