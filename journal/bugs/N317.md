# N317: `HopsightBlind` pages after 8 s of blindness, and not 12

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/notify/test_restarted_peer.py::test_the_wait_counts_from_when_the_node_last_saw_and_not_from_its_last_heartbeat`
- **Found by:** a tester of the clients and connectors

**How it showed.** With all probers paused for 9 to 11 s, a real Alertmanager was paged 8.0 to 8.8 s after a node had last seen.

**Cause.** The wait counted from the node's last heartbeat, which is sent every 5 s.

**Fix.** It counts from when the node's own reading last saw. The test fails without the fix. A node that was cut off earlier still knows of the other
only by its heartbeat.

**Cost.** True blindness pages up to 5 s later than it did.
