# N982: A webhook stalls on alerts that have moved to the archive

- **State:** fixed
- **Kind:** late or missed
- **Test:** `tests/api/test_moved_alerts.py::test_a_new_webhook_gets_the_open_alerts_without_the_archive`, `tests/api/test_moved_alerts.py::test_a_lost_file_does_not_stop_a_webhook`, `tests/api/test_moved_alerts.py::test_a_webhook_that_is_owed_archived_events_says_what_it_waits_for`

**How it showed.** On real processes, with one alert open since before 1,000 archived events, a webhook was added while the archive was unmounted. It got that alert and
nothing more, not a new page either, and `status` said nothing of it. By the code, a lost file would have stopped it for good.

**Cause.** A new webhook starts at the oldest open alert and reads every event from there, the moved ones too. The archive's absence was taken for the ledger's, which others report.

**Fix.** It skips moved events that are lost, and those from before it began if they cannot be read; their alerts are all over. One that is owed such events waits, and `status` says why.
