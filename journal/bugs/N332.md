# N332: `HopsightBlind` does not keep to its 12 s

- **State:** fixed
- **Kind:** other
- **Test:** `tests/notify/test_restarted_peer.py::test_a_node_that_was_cut_off_earlier_waits_from_when_the_other_last_saw`, `::test_the_page_goes_out_on_time_though_each_step_waits_for_the_ledger`
- **Found by:** the check of the promises from outside

**How it showed.** In the audit's run `together`, seed 72003, one page came 11.0 s after `api-0` had last seen; `api-1` had been cut off until then. Another came 13.4 s after both
nodes had said that they were blind. Two short runs of that second outage gave 13.5 and 13.9 s.

**Cause.** The early page is what [N317](N317.md) left: a node that was cut off knows of the other only by its heartbeat, which may be 5 s older than its last sight. For the late one, by reading:
`/coverage` says blind after 2 s without the ledger, the wait counts from 3 s, and the page goes out only at the node's next step.

**Fix.** A node that goes blind sends a last heartbeat, dated to when it last saw. Heartbeats are dated to the millisecond, as far as our clock and the peer's agree. A page that falls due
while a step would be waiting for the ledger is sent first. Both tests were seen to fail without the fix.

Two older tests took any message from a blind node for a page or for a fresh heartbeat. They now look at which alert it is, and at the heartbeat's date.

**What is left.** A node that is killed sends no last heartbeat, so one that was cut off before then still counts from up to 5 s earlier.

**Cost.** One more request to each Alertmanager for each step without a ledger.

**Second reading.** Two tests that were changed with this fix let a blind node post a fresh heartbeat, which the old ones forbade. Both now forbid it again, in the
reader's own words.
