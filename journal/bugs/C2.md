# C2: After a restore or lost writes, a switch's next fault pages nobody

- **State:** fixed
- **Kind:** lost data
- **Test:** `tests/notify/test_lost_pages.py::test_an_alert_that_the_ledger_has_lost_is_resolved_so_that_the_next_one_pages`

**How it showed.** Alertmanager kept the lost alert firing for a day, so a new one on that switch was no news to it. On a real
cluster the second fault was alerted, and no page came.

**Cause.** `alertmanager._faults` resolved only switches that had an event in the ledger.

**Fix.** An alert that the ledger has lost is resolved at Alertmanager. The same run then paged. (Commit a17f030.)
