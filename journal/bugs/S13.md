# S13: `backlog_mb` may exceed etcd's quota

- **State:** fixed
- **Kind:** crash or hang
- **Test:** `tests/ledger/test_quota.py::test_the_backlog_cannot_be_allowed_to_reach_the_quota`

**How it showed.** With the quota cut to 20 MB, alerts and archiving were refused, and after a restart the stores did not serve
within 25 s.

**Cause.** The configuration let the backlog grow to etcd's quota, and nothing clears etcd's alarm.

**Fix.** `archive.backlog_mb` is at most 4096, which is half of the quota. (Commit 300ec4e.)

**Cost.** A configuration with a larger value is now refused.
