# OPS2: After a restore, `query` lacks alerts that are whole in the archive

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/ledger/test_whole_backups.py::test_a_query_counts_alerts_that_were_archived_after_the_backup_once`

**How it showed.** In an independent test of the restore, `query` counted 1 of the 125 acknowledged alerts in the archive, and exited 0.

**Cause.** It read alerts only through the feed, and a restored ledger does not list later files.

**Fix.** After a loss it also reads the unlisted files (`ledger/alerts/forgotten.py`), and counts each event once. The views go by a number for each alert, since a `seq` is used again after a restore.
An alert that was open in the backup went on in two ways. `alerts` has it once, as the feed does, and `alert_events` has both.
