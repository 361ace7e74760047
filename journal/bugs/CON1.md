# CON1: The console did not show unconfirmed alerts

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/api/web/test_in_an_outage.py::test_unconfirmed_alerts_are_shown_as_alerts_and_an_unconfirmed_all_clear_is_not`
- **Found by:** a test of the console in a browser

**How it showed.** With two stores stopped, a new fault had no row, count or mark, and an acknowledged cable whose switch then died still read "Acknowledged, drops 1.79%".

**Cause.** The console read only the confirmed alerts.

**Fix.** Its views take the stand-in's alerts where those say more, and mark them. An unconfirmed all-clear is left out. The page of such an alert has no servers, counters or repair steps, since those routes answer for the last confirmed alert.
