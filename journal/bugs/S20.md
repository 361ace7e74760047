# S20: Alerts count towards the limits on comparing and on probing

- **State:** fixed
- **Kind:** crash or hang
- **Test:** `tests/ledger/test_quota.py::test_alerts_do_not_stop_probing_but_a_backlog_beside_them_does`

**How it showed.** Alerts are kept for ever. At 128 MB of them the stores stopped comparing, and at `backlog_mb` probing stopped for good,
with a line that blamed the archive.

**Fix.** Comparisons have no limit: see [S2](S2.md). The room that alerts take is estimated from 32 of them, and does not count towards
`backlog_mb`.

**Cost.** The estimate is generous, so the backlog may pass `backlog_mb` by up to the alerts' own size. Alerts are still never dropped. So
that etcd never reaches its quota, probing stops at 6 GB in all, which is millions of events; `ledger_fullness_ratio` shows that coming.

**Attacked.** Only read; nothing was found.
