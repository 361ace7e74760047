# REST8: With clustered Alertmanagers, a node's start gives `HopsightBlind` a false all-clear

- **State:** fixed
- **Kind:** false statement
- **Test:** `tests/notify/test_node_start.py`
- **Found by:** an independent test of the clients and connectors

**How it showed.** An api node was restarted, and 4 s later the probers died. The pager got the page, an all-clear, and the page again.

**Cause.** A node that started took each peer for restarted, and resolved `HopsightBlind` there again. The later peers of a cluster pass that on after 15 or 30 s, by when it ended the new page.

**Fix.** A node that starts does so only if the peer holds no heartbeat.

That was not enough, since the peers' own start has the same effect. Leaving out the second resolution, for the heartbeat that follows none, was not either: the script still failed.
So in a cluster the end is now repeated only at the first peer, once that has settled. It waits for nobody, so it cannot pass an old end on after a new page, and it has the others' log of what the pager was told.

**Cost.** One more request to each peer after its restart. If every peer has restarted and the first cannot be reached, the repeated all-clear waits until it can.
