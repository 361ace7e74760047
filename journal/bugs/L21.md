# L21: A prober's counter fell without a restart

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/api/test_counters_at_takeover.py`

**How it showed.** `boosts_total` fell once in an audit. That run cannot be replayed, so the cause below is one that we could reproduce, and may not be the only one.

**Cause.** A localizer that takes over learns each node's counters from the last view, in case its own are older. A view leaves out a node that its
writer takes for dead. After two takeovers in a row, the third localizer could so publish older counters than the first had.

**Fix.** Each api node keeps the newest counters that it has read of each node, until that node restarts.
