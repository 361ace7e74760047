# U11: The api nodes compact a shared etcd for all who use it

- **State:** partly fixed
- **Kind:** other
- **Test:** `tests/ledger/store/test_own_etcd.py::test_the_old_revisions_of_others_who_use_it_are_left_alone`
- **Found by:** a review of the defaults

**Cause.** etcd compacts all keys or none. From 256 MB on it was compacted to 10 s ago, which breaks others' watches that are further behind.

**Fix.** An etcd that has other keys is left to its own compaction until it holds 768 MB, and then loses only the older half of its history at a time.

**Left.** Beyond that it is still compacted for all. Otherwise probing would stop, or etcd would reach its quota and refuse everybody's writes.
