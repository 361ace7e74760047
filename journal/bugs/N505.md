# N505: A webhook that is newer than the backup is not told of a restore

- **State:** fixed
- **Kind:** lost data
- **Test:** `tests/notify/test_after_a_loss.py::test_a_webhook_that_is_newer_than_the_backup_is_told_too`
- **Found by:** a tester of the clients and connectors

**How it showed.** After `restore-ledger` or `found-ledger` it got neither `ledger.went_back` nor `alert.resolved`, and kept the lost alerts open.

**Cause.** The restored ledger had no record of it, so it began as a new webhook, which needs no news of the past.

**Fix.** A webhook without a record is told of any loss of the last day. The test fails without the fix.

**Cost.** A webhook that really is new gets a needless `ledger.went_back` in that day.
