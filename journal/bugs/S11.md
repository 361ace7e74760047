# S11: An archiver that is held up across a restore corrupts the archive's index

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/ledger/archive/test_held_up_archiver.py::test_a_held_up_archiver_lists_no_file_of_seals_that_the_ledger_has_lost`, `tests/ledger/archive/test_held_up_archiver.py::test_an_archiver_does_not_go_on_trimming_where_the_ledger_has_forgotten_that_it_began`

**How it showed.** An archiver was paused while the ledger was restored or lost writes, as a hung NFS mount could pause it.
Afterwards either confirmed probes were not found, or the feed and archiving failed for good with "counts 10 seals, but lists 14".

**Cause.** The conditions on the writes of `Archiver.archive_next` still held after the ledger had gone back.

**Fix.** Those writes are refused if the stores have recovered since the archiver read. (Commit 87b1003.)

**Cost.** This missed a second restore of the same backup: see [R6](R6.md).
