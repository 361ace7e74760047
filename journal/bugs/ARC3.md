# ARC3: After a restore, a topology that was used again leaves the archive before its outcomes

- **State:** fixed
- **Kind:** lost data
- **Test:** `tests/ledger/archive/test_damaged_places.py::test_one_that_a_backup_has_as_retired_stays_as_long_as_the_outcomes_that_came_after_the_backup`
- **Found by:** a reading of the archiver

**Cause.** The backup had it as retired. Its file went with the last outcomes that the ledger listed from then, while `query` still read later ones, which lost their hosts.

**Fix.** No topology's file is dropped until the files that a restore may have unlisted are past their retention.
