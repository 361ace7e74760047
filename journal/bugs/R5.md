# R5: A store that tries etcd again gets in the way of a restore

- **State:** fixed
- **Kind:** other
- **Test:** `tests/ledger/store/test_hanging_etcd.py`, `tests/ledger/store/test_restore_races.py::test_a_restore_waits_for_a_store_that_is_trying_a_damaged_disk_again`

**How it showed.** The fix for S5 also retried an etcd that hung, each time for twice as long, and meanwhile `restore-ledger` was refused.
After that was mended, a store on a damaged disk was still "starting" in 12 of 169 samples, and a restore at such a moment was refused too.

**Fix.** A store tries again only if etcd exited. A restore waits up to 15 s for a store that is starting, and is refused at once only if
one serves.
