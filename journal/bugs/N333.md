# N333: Behind the lab's relay, the cluster does not come back after 17 s without a quorum

- **State:** fixed
- **Kind:** late or missed
- **Test:** `tests/ledger/test_slow_ledger.py::test_calls_that_go_unanswered_open_no_more_connections_than_there_are_stores`, `tests/ledger/test_kept_connections.py`
- **Found by:** the check of the promises from outside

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

**Cause.** That of [N97](N97.md), but it needs no shortage of CPU. Each try at a paused store opened a connection, over 50 a second in all, and so did each that a store without a leader refused.
The relay keeps two threads for each, and they all wake at once.

**Fix.** A process has one connection to each store, which all its calls share and which outlasts timeouts and refusals. It is replaced when it breaks, and in two more cases:

- Its bytes go unacknowledged for 0.5 s (`TCP_USER_TIMEOUT`). That tells a cut from a hang, since a hung store's kernel still acknowledges. So TCP's back-off after a cut is not waited for.
- Nothing has been answered on it for 5 s, for a proxy that has lost the far side.

The tests were seen to fail without the fix, and that of the cut without the 0.5 s.

| that outage behind the relay, with the audit's clients, on four busy cores; one run each | most threads in the runner | saw again after | faults alerted |
| --- | --- | --- | --- |
| before | 2,290 | never | 4 of 6 |
| after | 417 | 3.5 s | 6 of 6 |

**Cost.** After eight cuts of 0.3 to 7.3 s in a network namespace, the first answer came up to 0.65 s after the healing, where it was 0.15 s; without the 0.5 s it was 2.5 s.
After a cut on the far side of a proxy it can take up to 5 s. A store that wakes is handed up to 5 s of calls that were given up, which [are harmless](../late-writes.md).
