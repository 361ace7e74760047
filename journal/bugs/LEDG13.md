# LEDG13: After a restore, the loss of the last files from before it is told to nobody

- **State:** fixed
- **Kind:** lost data
- **Test:** `tests/ledger/archive/test_archive_loss.py::test_the_loss_of_the_last_files_from_before_a_restore_is_told`
- **Found by:** an independent test of the operator's tools

**How it showed.** The last four archive files from before a restore were deleted. `query` counted little over half of their time's probes, and exited 0 with no warning.

**Cause.** A restored ledger does not list those files, so a query found a gap only before a file that was still there.

**Fix.** At their first turn after a loss of writes, the archivers record the last file of each unlisted run. A query reads those like any other, so a missing one is a hole, and so is the gap before it.

**Cost.** One more read at each turn of an archiver. Files that were lost before that first turn still leave no trace.
