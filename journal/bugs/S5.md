# S5: Sound disks are called damaged for good after a passing trouble

- **State:** fixed
- **Kind:** crash or hang
- **Test:** `tests/ledger/test_passing_trouble.py::test_stores_on_which_etcd_could_not_start_try_again`

**How it showed.** After three failed starts of etcd, from a full disk or a taken port, a store never tried again. The ledger was
still down 60 s after the disks were freed. The page advised giving up the store with the newest writes, or a restore, and either
would have lost data.

**Cause.** `Guard._failed_starts` was never lowered.

**Fix.** The store tries again. With real full disks the ledger was back in 11 s. (Commit c02ead6.)

**Cost.** The fix also retried an etcd that hangs, which is R5.
