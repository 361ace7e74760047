# N288: A restore on a disk that is short of room blames the backup, and leaves files that stop probing

- **State:** fixed
- **Kind:** other
- **Test:** `tests/ledger/store/test_restore_races.py::test_a_restore_that_fails_says_why_and_leaves_nothing_behind`
- **Found by:** a tester of the operator's tools

**How it showed.** With 100 MB free, a sound backup was "not a sound backup". `restoring/` kept 61 MB, which took the disk below `min_free_mb`.

**Fix.** A restore first checks for room, for each copy that it runs and that copy's log, and says how much it needs. Its folder is deleted however it ends. Both cases were seen to fail without that.
