# S6: A full archive never frees itself, so probing stops

- **State:** fixed
- **Kind:** crash or hang
- **Test:** `tests/ledger/test_passing_trouble.py::test_a_full_archive_drops_the_files_that_are_past_their_retention`

**How it showed.** On a full disk, files past their retention stayed, even after `retention_days` was lowered.

**Cause.** `Archiver._work` dropped old files only after a successful write.

**Fix.** Old files are dropped also while no new one can be written. (Commit dd4bdce.)
