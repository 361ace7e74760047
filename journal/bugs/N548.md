# N548: An api node that has just answered `stale` says that it is not, and makes the next request wait again

- **State:** fixed
- **Kind:** other
- **Test:** `tests/api/test_lost_ledger.py`
- **Found by:** the test suite

**How it showed.** `test_a_node_without_a_ledger_marks_every_view_stale_and_judges_no_cursor` failed once: after 4.3 s without a ledger, one round of views was not all stale.

**Cause.** A request waits 2 s for the ledger, and is then answered as stale. The node's own poll can begin up to half a second later, and so fail later. In between, `/status`
still said that the view was fresh, and the next request for coverage waited another 2 s. The timings fit that; the failed run's answers were not kept.

**Fix.** A request that finds the ledger gone makes the node stale, unless a poll that began after it has succeeded. The test is unchanged.
