# N504: A resolved alert pages again if one api node has a slow path to Alertmanager

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/notify/test_lost_pages.py::test_an_alert_that_the_peer_holds_is_not_posted_again`
- **Found by:** a tester of the clients and connectors

**How it showed.** With one node's requests held for 2 s, 2 of 6 resolved alerts paged anew.

**Cause.** Each node posted every open alert every 5 s, and Alertmanager believes whichever post comes last.

**Fix.** Every 5 s a node still compares the peer with the ledger, but it posts only what the peer lacks, and renews an alert hourly. A node with a
slow path leaves a change of wording to the other nodes for one round. The test fails without the fix; it does not cover that last rule. Holding a
resolution back for 5 s after the last post was tried first, and undone, since a resolution is promised at once.

**Cost.** An alert's `updatedAt` at the peer no longer moves every 5 s.
