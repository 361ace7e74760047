# N282: An api node that is stopped tells waiting readers that they have caught up

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/api/test_cut_off_node.py::test_a_node_that_is_stopped_tells_no_waiting_reader_that_it_has_caught_up`
- **Found by:** a tester of the clients

**How it showed.** A node that was cut off from the ledger got SIGTERM. Its waiting polls of the alert feed were answered `caught_up`, though the feed had a newer event: 2 times of 2.

**Cause.** So as to exit at once, it answered from memory.

**Fix.** It answers 503, as it would have without the signal. The test was seen to fail without that. A sound node does the same when it is stopped, and its readers turn to the other.
