# N450: No backup can be made while the first store's disk hangs

- **State:** fixed
- **Kind:** other
- **Test:** `tests/ledger/store/test_failing_disk.py::test_a_backup_is_made_while_the_disk_of_any_one_store_hangs`
- **Found by:** a tester of the operator's tools

**How it showed.** With `store-0`'s file system frozen and the other two serving, every `backup-ledger` said "no answer in 1 s".

**Cause.** Such an etcd still gives its status, and a comparison was always called through the first store that gave one.

**Fix.** It is called through the store that has applied most, and failing that through each of the others.
