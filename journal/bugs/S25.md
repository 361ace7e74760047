# S25: A loss of writes can pass unnoticed

- **State:** fixed
- **Kind:** lost data
- **Test:** `tests/ledger/test_after_going_back.py::test_a_writer_that_alone_knows_of_a_lost_write_says_so`

**Cause.** Only an api node looked, twice a second, and only at its own last look.

**Fix.** Every transaction also reads the generation, so each client knows the last revision that it saw in each (`Etcd.seen`). Every
node compares that with where the next generation began, at least every 4 s and before it takes an epoch, and notes the loss once.

If every node was restarted, nothing pages. Readers and webhooks are told even then: see [S14](S14.md) and [C9](C9.md).

**Attacked.** Two outages that lost nothing noted no loss. A flipped bit in the generation noted a false one: see [N100](N100.md).
