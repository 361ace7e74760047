# N440: A damaged store that restarts speaks against the sound one

- **State:** fixed
- **Kind:** lost data
- **Test:** `tests/ledger/store/test_spreading_damage.py::test_a_damaged_store_that_restarts_before_the_comparison_does_not_speak_against_the_sound_one`
- **Found by:** reading the fix of [N280](N280.md)

**How it showed.** On real stores: a damaged leader sent its snapshot to a second store, and one of those two restarted before the next comparison. All four cases of the test failed without the fix.
If it was the leader, and the value had no checksum of its own, the sound store was then outvoted and replaced, and the damage was on all three disks.

**Cause.** A store that returns to two that differ takes its own old copy for the truth. Here that copy has the damage, so the sound store is the one unlike it.

**Fix.** The old copy is first put to its own checksums. Entries that fail them count against any store that has them too. If there is one, or if the copy has an entry that another store's checksums
show to be damaged, it speaks against nobody else.

**Cost.** A store that returns to two that differ reads its database twice.
