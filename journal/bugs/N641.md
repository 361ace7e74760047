# N641: `restore-ledger` fails while the last store is paused or hung

- **State:** fixed
- **Kind:** crash or hang
- **Test:** `tests/ledger/store/test_given_up_but_running.py::test_a_restore_comes_up_beside_a_paused_store_that_is_the_last`
- **Found by:** a tester of the operator's tools

**How it showed.** With `store-2` paused and given up, a restore on `store-0` waited for 60 s and said that etcd does not start on the backup.

**Cause.** The backup first runs on a majority of the members, moved to this machine. The others kept their true addresses, and the new leader waited
for ever for the paused one's version.

**Fix.** Every other member has an unused address on this machine until the backup has run. The test fails without the fix.
