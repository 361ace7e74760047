# X2: Outcomes were once 22 s late in an audit

- **State:** open
- **Kind:** late or missed
- **Test:** `tests/ledger/test_slow_ledger.py::test_calls_that_go_unanswered_open_no_more_connections_than_there_are_stores`, for the likely cause; the run itself has not been reproduced
- **Known issue:** On a machine that was short of CPU, while nodes failed, some outcomes once came 22 s late; the cause is not known.

**How it showed.** In the audit with seed 811000, on a host that was short of CPU, 3,946 sampled outcomes were late, the worst by 22 s. Two
other seeds had none.

**Cause.** Not found. No store stutters in that seed, so it is not [O8](O8.md) as such, though a starved leader would act alike. The seed
kills a store three times, and all of them once. Since then a store that comes back no longer reads the others' ledgers ([S2](S2.md)), and a
total outage is shorter ([S8](S8.md)). The seed has not been run again:
it needs a whole 32-core machine.

**Since.** Two ways in which a shortage of CPU made the ledger far later than it was have been found. A slow answer was thrown away ([N289](N289.md), fixed), and the lab's relay, which this seed's cuts put
between all nodes, can fall behind for good ([N97](N97.md), open). Either fits, and neither is shown to be the cause. N97's open test stands for this bug too.
