# N333: Behind the lab's relay, the cluster does not come back after 17 s without a quorum

- **State:** open
- **Kind:** late or missed
- **Test:** `tests/ledger/test_slow_ledger.py::test_calls_that_go_unanswered_open_no_more_connections_than_there_are_stores`, for the likely cause
- **Found by:** the check of the promises from outside
- **Known issue:** With a proxy between the nodes and the stores, as in the lab, the connections that pile up while a store hangs can keep hopsight blind for a minute or more after the quorum is back.

**How it showed.** In the audit's run `together`, seed 72003, on cores with room to spare. From second 206 to 223 one store was paused and another dead. As the first woke, the drill's runner, which is
also the relay, stalled until second 260. No node reached the ledger again before the run ended at 281, though all were restarted at 261. `HopsightBlind` paged. Six faults got no alert.
Of the sampled probes, 342 had their outcome 58 s late, and 9,137 that were sent in the last 3 s before the outage had none when the record ended; whether they would have got one is not known.
The run at `d24d86c`, seed 62002, stalled at the same second, for 27 s. The two at `76726c8` did not. Both that stalled had one more client, which starts and ends maintenance.

| that outage alone, one run each | threads in the runner | ready again after | worst time to alert |
| --- | --- | --- | --- |
| no relay | 13 | | 5.7 s |
| relay | from 300 to 2,018 | | 6.6 s |
| no relay, with the audit's clients | | 3.4 s | 5.9 s |
| relay, with the audit's clients | | 12.6 s | 10.6 s |

**Likely cause.** That of [N97](N97.md), but it needs no shortage of CPU. Each try at a paused store opens a connection, over 50 a second in all, and the relay keeps two threads for each.
They all wake at once. The full stall was not reproduced in the short runs, and has not been seen without the relay.
