# OPS3: Nothing notices a damaged file of old alerts

- **State:** fixed
- **Kind:** lost data
- **Test:** `tests/ledger/test_whole_backups.py::test_a_damaged_file_of_alerts_is_written_again_or_else_told_of`

**How it showed.** An independent test cut 20 bytes off such a file. Neither `status` nor `hopsight_archive_holes` showed it.

**Cause.** The archivers checked only the files of outcomes.

**Fix.** At each step an archiver also reads a file of alerts, and writes a damaged one again from [the ledger's copy](../whole-backups.md). One of which the ledger has no copy is reported as a hole.
