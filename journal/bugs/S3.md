# S3: A restore that is overtaken undoes later writes at the next outage

- **State:** fixed
- **Kind:** lost data
- **Test:** `tests/ledger/store/test_restore_races.py::test_a_restore_that_a_returning_store_overtakes_does_not_undo_later_writes`, `tests/ledger/store/test_restore_races.py::test_a_restored_copy_that_lands_beside_a_serving_store_does_not_undo_later_writes`

**How it showed.** A missing store came back while `restore-ledger` ran. The command reported success, but the old ledger served
on. At the next outage, however much later, the ledger went back to that backup and lost acknowledged alerts, with only a warning.

**Cause.** `backup.restore` looked for a serving ledger only at its start, and `Disks.newest` preferred the `restored/` folder
that it left behind.

**Fix.** A restore that the stores overtake is refused, and its copy is not used later. (Commit 0fde686.)
