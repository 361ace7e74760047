# N442: One stuck read of the archive bars the files that are in memory too

- **State:** fixed
- **Kind:** late or missed
- **Test:** `tests/ledger/archive/test_hung_archive.py::test_a_file_that_is_in_memory_is_still_given_meanwhile`
- **Found by:** reading the archive's reader

**Cause.** While a read is overdue no other is begun, and the files in memory were behind that rule. A reader half way through one got 503.

**Fix.** They are looked at first. The test was seen to fail without the fix.
