# R6: A held-up archiver misses a second restore of the same backup

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/ledger/archive/test_held_up_archiver.py::test_a_held_up_archiver_notices_a_second_restore_of_the_same_backup`

**How it showed.** It listed seals that the ledger had lost, and confirmed probes were not found.

**Cause.** The fix for [S11](S11.md) told recoveries apart by their revision, which is the same after both restores.

**Fix.** They are told apart by value. (Commit 6d9399f.)
