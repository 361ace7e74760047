# FEED1: Api nodes that fall behind many readers of a large fleet do not catch up

- **State:** partly fixed
- **Kind:** late or missed
- **Test:** `tests/api/test_readers_behind.py`, `tests/api/test_turns.py`. The whole has shown only in the audit at 12,000 switches
- **Found by:** [that audit](../full-size-audit.md), `larkfield --seed 85811` at `20a21220`

**How it showed.** The machine's host took 12% to 17% of its CPU in the first 40 s. Ten readers of the outcomes fell behind, and stayed behind after the CPU was back: the median outcome came after 75 s, and half had not come when the run ended.
Lookups mostly timed out, the webhooks were up to 42 events behind at the end, and Alertmanager once got a `HopsightBlind` with no outage. No reader got a wrong or repeated outcome.

**Likely causes,** by reading and by timing single pages.

- Readers that are behind share two turns, in the order of their coming, with the lists of every switch. When the wait nears a client's patience, nearly every page is made for a client that has gone.
- From the archive, a page decodes a whole group of 64 seals, which takes 78 ms, and then again for its cursor. A page of ranges uses ten of those seals, and one that is ended for its time about eight.
- Only two files are kept in memory, for all readers and lookups.

Before this run, readers up to 20 s behind were given the turns of those that keep up, and the audit's unsampled reader was split in four. Neither is shown to help, and the second adds to the load.

**Fix.** All readers share the decoded seals, from the archive and from the ledger, up to 96 MB (`ledger/decoded.py`). A page looks every 50 ms whether its reader has gone, and ends if so.
The client allows twice as long as the last page took, where it went back to 1 s after each answer. `/switches` has turns of its own.

`benchmarks/stalled_readers.py` starts ten readers 30 s behind, at the seals' rate of 12,000 switches. One run of each, with everything on two busy cores:

| | all had caught up after | the api node's cores | the slowest `/switches` |
| --- | --- | --- | --- |
| `ce5227de` | 10 s | 0.58 | 1.71 s |
| now | 4 s | 0.37 | 0.06 s |

**Cost.** Up to 96 MB more in each api node.

**What is left.** That benchmark is too light to keep the old code behind for good, and the audit has not been run again. Only two files are still kept in memory.
