# N306: A restart of Alertmanager pages `HopsightBlind` while one api node is cut off

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/notify/test_restarted_peer.py::test_a_peer_that_has_forgotten_the_heartbeat_is_given_time_to_hear_it_again`
- **Found by:** a tester of the clients and connectors

**How it showed.** Five restarts of a real Alertmanager gave five pages, though the other api node saw all along.

**Cause.** The node that is cut off knows of the other only by its heartbeat, which a restarted Alertmanager has forgotten.

**Fix.** When a heartbeat that it expected has gone, it waits 12 s anew. The test fails without the fix.

**Cost.** If hopsight goes blind just as Alertmanager restarts, the page comes up to 12 s later.
