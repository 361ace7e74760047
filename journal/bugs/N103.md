# N103: The sound leader dies during a join, and the damaged store is copied to all three disks

- **State:** fixed
- **Kind:** lost data
- **Test:** `tests/ledger/store/test_spreading_damage.py::test_a_damaged_store_is_not_copied_if_the_sound_leader_dies_during_a_join`, `::test_a_damaged_store_is_not_copied_if_the_joining_guard_fails_before_it_has_seen_the_leader_die`

**How it showed.** One store had a flipped bit in an alert. A second returned, found the third sound, and began to copy from it. That one was
killed. The damaged store was elected with the newcomer's vote and copied to it, and the sound store, once back, copied from those two.

**Cause.** [S2](S2.md) made sure of the leader only before the copy began.

**Fix.** Beside a store that is not known to be sound, a new copy stands only if the term is still the one that was checked. Otherwise it is
deleted, and the old one counts again. The other two then differ, so each looks for a record that fails its checksum. A store that has one is
left out, and the other may be copied.

**Cost.** In that case the ledger stops until the sound store is back, or a person gives it up. Until then the last writes may be on one disk only.
If the damaged value has no checksum and the old disk is far behind, all three wait for a person, as in [R2](R2.md).

**The gap that was left.** A guard that was killed between its etcd's copying and its own next look kept the new copy. One that was paused there left its etcd
answering, so the sound store found two that agreed, and copied from them. Both lost the alert on all three disks, and both tests were seen to fail. Such a copy is now marked
on the disk as in doubt, and a guard deletes it when it starts. Its etcd is hidden from clients and comparisons until the guard has looked, which costs that join one more start of etcd.

**A cost that a tester found.** Of five stores, two that return together may void each other's copies a few times, and so take up to 23 s to join instead of 3.
The other three serve meanwhile.
