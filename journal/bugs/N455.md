# N455: On a starved machine the only sound store is taken for damaged

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/ledger/store/test_slow_start.py`
- **Found by:** a test that failed once on a busy machine

**How it showed.** In `test_failures_in_turn.py` a store took 6 s to load and 9 s more to get a leader and write. The other starter had its digest first. The store said "etcd does not work", and a restore was advised.

**Cause.** The three steps of a start shared one limit of 15 s, so an etcd that had just answered was called hung.

**Fix.** Loading, finding a leader and making the digest each have that time.

**Cost.** An etcd that hangs in a later step is given up 15 s after that step began, not after its start.
