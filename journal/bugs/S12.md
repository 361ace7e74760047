# S12: A torn write that lacks its first sector is taken for damage

- **State:** fixed
- **Kind:** crash or hang
- **Test:** `tests/ledger/store/test_torn_log.py::test_a_write_that_lacks_its_first_sector_is_unfinished_and_not_damage`

**How it showed.** Shown by editing a real log. Such a log seemed both damaged and the furthest ahead, so after a mere loss of
power the stores would wait for an operator.

**Cause.** `wal._is_unfinished` knew only writes that lack a later sector.

**Fix.** A write that lacks its first sector is unfinished too. (Commit 8781265.)
