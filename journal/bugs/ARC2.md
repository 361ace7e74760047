# ARC2: Damage to the archive's folder of alerts reads as an outage of the archive

- **State:** fixed
- **Kind:** other
- **Test:** `tests/ledger/archive/test_damaged_places.py::test_old_alerts_are_still_moved_and_a_query_is_told_of_the_folder`, `tests/ledger/archive/test_damaged_places.py::test_the_only_copy_of_some_is_a_hole_and_no_outage`
- **Found by:** a reading of the fix of [ADM2](ADM2.md)

**How it showed.** With `EUCLEAN` there, no more alerts were moved, and a reader of the feed got 503 for good in place of a told hole.

**Cause.** Only the files of outcomes had a spare place, and only for them did a disk's error count as damage.

**Fix.** Every file of the archive is written, read and removed in the same way.
