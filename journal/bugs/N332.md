# N332: `HopsightBlind` does not keep to its 12 s

- **State:** open
- **Kind:** other
- **Test:** `tests/console/notify/test_restarted_peer.py::test_a_node_that_was_cut_off_earlier_waits_from_when_the_other_last_saw`, for the early page
- **Found by:** the check of the promises from outside
- **Known issue:** `HopsightBlind` can page up to 5 s early if one api node was cut off just before the other went blind, and about 2 s late when the stores lose their quorum.

**How it showed.** In the audit's run `together`, seed 72003, one page came 11.0 s after `api-0` had last seen; `api-1` had been cut off until then. Another came 13.4 s after both
nodes had said that they were blind. Two short runs of that second outage gave 13.5 and 13.9 s.

**Cause.** The early page is what [N317](N317.md) left: a node that was cut off knows of the other only by its heartbeat, which may be 5 s older than its last sight. For the late one, by reading:
`/coverage` says blind after 2 s without the ledger, the wait counts from 3 s, and the page goes out only at the node's next step.

**Not tried.** A last heartbeat, dated to its last sight, from a node that goes blind; and a step that is timed for the twelfth second.
