# R9: A returning store copies unchecked if one call is slow

- **State:** fixed
- **Kind:** lost data
- **Test:** `tests/ledger/store/test_spreading_damage.py::test_no_store_is_taken_for_sound_because_a_call_failed`

One cause with [S2](S2.md). A comparison that fails now fails the join. It is not begun unless two stores answer.

**Attacked.** Only read; nothing was found beyond [N103](N103.md).
