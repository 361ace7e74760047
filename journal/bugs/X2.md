# X2: Outcomes were once 22 s late in an audit

- **State:** fixed
- **Kind:** late or missed
- **Test:** `tests/ledger/test_slow_ledger.py::test_calls_that_go_unanswered_open_no_more_connections_than_there_are_stores`, `tests/ledger/test_kept_connections.py`; the run itself has not been reproduced

**How it showed.** In the audit with seed 811000, on a host that was short of CPU, 3,946 sampled outcomes were late, the worst by 22 s. Two
other seeds had none.

**Cause.** Not found. No store stutters in that seed, so it is not [O8](O8.md) as such, though a starved leader would act alike. The seed
kills a store three times, and all of them once. Since then a store that comes back no longer reads the others' ledgers ([S2](S2.md)), and a
total outage is shorter ([S8](S8.md)). The seed has not been run again:
it needs a whole 32-core machine.

**Since.** Two ways in which a shortage of CPU made the ledger far later than it was have been found and fixed. A slow answer was thrown away ([N289](N289.md)), and the lab's relay, which this seed's cuts put
between all nodes, could fall behind for good ([N97](N97.md), [N333](N333.md)). Either fits, and neither is shown to be the cause.
