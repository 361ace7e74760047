# N285: After a restore, files that were dropped for their age are reported as lost

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/ledger/archive/test_retention.py::test_files_that_were_dropped_since_a_backup_are_no_holes_after_its_restore`
- **Found by:** a tester of the operator's tools

**How it showed.** A backup was restored and the api nodes restarted. Every file that retention had dropped since the backup was a hole: `status` had a trouble and `query` exited 3, for as long as the backup was old.

**Cause.** The archive's clock is in the ledger, and went back with it.

**Fix.** Before a file is dropped, that clock is noted in the archive, in the name of an empty file. Readers and archivers go by the later of the two. The test was seen to fail without that.
