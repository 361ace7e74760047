# N287: On an existing etcd that does not compact, probing stops for good after some hours

- **State:** fixed
- **Kind:** crash or hang
- **Test:** `tests/ledger/store/test_own_etcd.py`
- **Found by:** a tester of the operator's tools

**How it showed.** With `etcd:` and etcd's defaults, the database grew by 35 KB a second at 14 switches. At `backlog_mb` probing stopped, with no batch waiting, and `status` pointed at a sound archive.

**Cause.** Only our own stores were told to drop old revisions, and those count as backlog.

**Fix.** Once such an etcd holds a quarter of `backlog_mb`, or 256 MB, besides its alerts, the api nodes compact it to 10 s ago. The test was seen to fail without that.

**Cost.** Whoever shares that etcd loses old revisions too, unless it compacts soon enough by itself. The documents say so, and name the quota that it needs.
