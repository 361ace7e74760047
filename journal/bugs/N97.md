# N97: While api nodes are cut off in turn, the other one is at times blind

- **State:** fixed
- **Kind:** late or missed
- **Test:** `tests/ledger/test_slow_ledger.py::test_calls_that_go_unanswered_open_no_more_connections_than_there_are_stores`, `tests/ledger/test_kept_connections.py`

**How it showed.** One run on 4 cores, in which the two api nodes were cut off in turn, 24 times for 5 to 7 s, while three clients changed maintenance. In 5 of 521 readings no node saw,
80 sampled outcomes took up to 11.8 s, and `HopsightBlind` paged once (P5, P7, P31). The run `singles` did the same when it was short of CPU, and not on 16 cores.

**Run again,** with 12 such cuts, one every 8 s, on 3 cores; one run each:

| | outcomes during the cuts | pages | a node was blind |
| --- | --- | --- | --- |
| before [N289](N289.md) | 57,409, the slowest in 4.8 s | 0 | only in the 2.9 s after its own cut |
| after | 58,154, the slowest in 4.0 s | 0 | only in the 1.7 s after its own cut |

So no node sees if the next cut begins within that time. That is two failures at once, and the rest did not come again.

**Cause.** The same cluster on one core shows the rest. The stores served, yet no node could reach them, for all of the 240 s that the drill waited. Without the relay, on that core, no prober or localizer had a failed call in 70 s.
A try that times out closes its connection, and the next opens another. Each costs the relay two threads, so once it is 2 s behind it never catches up.

**Attempt.** N289 keeps the connections of a ledger that answers within 2 s. On one core the cluster was stuck with it as without it.

**Fix.** [N333](N333.md): a connection outlasts the calls that time out on it. The test was seen to fail without that.
