# N506: A missing archive file from between a backup and its restore is not told

- **State:** fixed
- **Kind:** lost data
- **Test:** `tests/ledger/archive/test_archive_loss.py::test_a_lost_file_from_between_a_backup_and_its_restore_is_told_too`
- **Found by:** a tester of the clients and connectors, and one of the operator's tools

**How it showed.** `hopsight query` counted 277 of 292 batches, and exited 0.

**Cause.** Gaps were looked for among all files together, and the restored ledger's own files use those positions again.

**Fix.** A file that the ledger does not list must follow on from one that is no newer. The test fails without the fix. Nothing records where those
files ended, so the loss of the very last of them still cannot show.
