# N458: A restore fails if its store's peer address is taken for a moment

- **State:** fixed
- **Kind:** other
- **Test:** `tests/ledger/store/test_restore_races.py::test_a_restore_waits_for_the_peer_address_if_its_guard_has_just_taken_it`
- **Found by:** a second look at [N286](N286.md)

**How it showed.** With the address held for 3 s, `restore-ledger` ended with "etcd does not start on the backup", after "address already in use".

**Cause.** The backup first runs at the store's true peer address, which its guard takes too whenever it tries a damaged disk again.

**Fix.** An etcd that exits is started again, for 15 s.

**Cost.** A backup on which etcd cannot start is refused 15 s later.
