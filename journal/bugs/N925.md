# N925: A test of the ledger's room fails now and then

- **State:** fixed
- **Kind:** other
- **Test:** `tests/ledger/test_quota.py::test_alerts_do_not_stop_probing_but_a_backlog_beside_them_does`
- **Found by:** the test suite

**How it showed.** Once, on a busy machine, the ledger still had no room 30 s after the test's last write.

**Cause.** Probably this; the failed run's sizes were not kept. etcd works out the size in use as a write begins, and pages that a compaction freed while a read was open count until then.
The test wrote nothing while it waited. In one of eight such waits, 870 kB of backlog stayed for 15 s, and went with the next writes. A cluster is never so idle: its localizers publish twice a second, also while probing is stopped.

**Fix.** The test makes a small write while it waits. Its limits and what it asserts are the same.
