# N280: A damaged leader's snapshot goes to a store that was paused, and the two outvote the sound one

- **State:** fixed
- **Kind:** lost data
- **Test:** `tests/ledger/store/test_spreading_damage.py::test_a_damaged_leader_and_the_store_that_took_its_snapshot_do_not_outvote_the_sound_one`
- **Found by:** reading the guard, for [N103](N103.md)

**How it showed.** One store was paused for over 5,000 writes, and a bit flipped in the leader's database meanwhile. When the first woke, etcd sent it that database.
At the next comparison the sound store was outvoted, and deleted its copy. An alert was then unreadable on all three disks. Both cases were seen to fail without the fix.

**Cause.** [S2](S2.md) checks the leader only for a store that has restarted. And a majority was taken for sound, though one of its two was a copy of the other.

**Fix.** When stores differ, the majority's entries are first put to the checksums: the records' own, and the guards' ([R2](R2.md)). If they fail and the third store's do not, the two are replaced, one at a time.
The one that only agrees with the damage goes first, so that what shows it is still there for its return. A store that has taken a snapshot calls a comparison within 5 s.

**Cost.** A store that differs is replaced only once the others' contents have been read, and not while their guards do not answer.

**If the sound store stops first,** in the 10 s before that comparison, it comes back to two that agree. It used to copy them (`::test_the_sound_store_keeps_its_copy_if_it_restarts_before_they_are_compared`, seen to fail).
A guard now reports a snapshot that has not been compared with all, and the returning store then looks at the checksums anyway. If they fail it keeps its copy, stays out and says why. Only a person can then choose
between the damaged entry and the writes since, since no store has both.
