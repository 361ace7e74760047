# CHG3: The first api node on an earlier release's ledger reads every alert event

- **State:** open
- **Kind:** late or missed
- **Test:** `tests/api/test_old_alerts.py::test_the_first_start_on_a_ledger_without_summaries_does_not_read_every_event`
- **Known issue:** After an upgrade from a release without summaries, an api node reads every past alert event once before it tells of any alert: about five minutes for a million.

**Cause.** An open alert's events can be found only from the summaries, which that release did not write: see [alert-summaries.md](../alert-summaries.md).

**Not tried.** Reading backwards from the feed's end until each open alert's firing is found, and summarizing in the background.
