# U11: The api nodes compact a shared etcd for all who use it

- **State:** fixed
- **Kind:** other
- **Test:** `tests/ledger/store/test_own_etcd.py::test_the_old_revisions_of_others_who_use_it_are_left_alone`
- **Found by:** a review of the defaults

**Cause.** etcd compacts all keys or none. From 256 MB on it was compacted to 10 s ago, which breaks others' watches that are further behind.

**Fix.** An etcd in which another's key has been seen, or in which hopsight may not look, is never compacted. If it fills, probers send less and then stop, and the sentence says to turn on its compaction.
At first it was left alone only up to 768 MB.

**Cost.** hopsight cannot read that etcd's quota. With less than the documented 8 GB and no compaction, etcd may refuse writes before probing stops.
