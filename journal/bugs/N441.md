# N441: Stores whose disks were full never ask again for a damaged store's last entries

- **State:** fixed
- **Kind:** crash or hang
- **Test:** `tests/ledger/store/test_one_damaged_disk.py::test_a_damaged_stores_entries_are_taken_once_the_sound_stores_disks_have_room_for_them`
- **Found by:** reading the guard

**How it showed.** All stores had stopped, the longest log was damaged, and the others could not write its last entries. They stayed stopped after their disks had room again.

**Cause.** A guard noted that it had asked before it wrote the answer.

**Fix.** After a write that fails it waits a second, reads its log again and asks again. The test was seen to fail without the fix.
