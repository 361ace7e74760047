# S22: An api node whose clock jumps ahead deletes the archive

- **State:** fixed
- **Kind:** lost data
- **Test:** `tests/ledger/archive/test_retention.py::test_a_clock_that_jumps_deletes_nothing`

**Cause.** A file's age was the archiver's wall clock less the writer's. A clock that was behind also made its own files look old.

**Fix.** Files age by a clock in the ledger that only counts the time for which archivers run (`ledger/archive_clock.py`). The same
clock says whether a missing file is a hole or has expired.

**Cost.** One small write from each api node every 5 s. Files are kept longer by the time for which no api node ran, or which a
restore took back. Files that a restored ledger does not list have only their names' time, which is compared with that clock.

**Attacked.** A flipped bit in the new clock deleted the whole archive: see [N100](N100.md). A file from before the clock was kept.
