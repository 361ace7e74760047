# N852: After a restore by root, the store never returns

- **State:** fixed
- **Kind:** crash or hang
- **Test:** `tests/ledger/store/test_operators_slips.py::test_what_root_restores_is_the_stores`, `tests/ledger/store/test_operators_slips.py::test_what_root_founds_or_gives_up_is_the_stores`
- **Found by:** a tester of the operator's tools

**How it showed.** `restore-ledger` exited 0, but the store, which runs as the service's user, could not read `restored/`.

**Cause.** The copy was root's. So was a store's folder that `found-ledger` had to make, and the mark of `give-up-store`.
`give-up-archive` writes only to the ledger.

**Fix.** What root makes is given to the owner of the folder that it is in, and the copy before the guard can see it. That goes for
`hopsight-restores` too.

**Not taken.** To become the service's user at the start: that user may not be able to read the backup.
