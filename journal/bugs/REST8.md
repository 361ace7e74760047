# REST8: With clustered Alertmanagers, a node's start gives `HopsightBlind` a false all-clear

- **State:** partly
- **Kind:** false statement
- **Test:** `tests/notify/test_node_start.py`
- **Found by:** an independent test of the clients and connectors

**How it showed.** An api node was restarted, and 4 s later the probers died. The pager got the page, an all-clear, and the page again.

**Cause.** A node that started took each peer for restarted, and resolved `HopsightBlind` there again. The later peers of a cluster pass that on after 15 or 30 s, by when it ended the new page.

**Fix.** A node that starts does so only if the peer holds no heartbeat.

**What remains.** The script that showed it still fails, in 2 runs of 2. A trace shows that the restarted node now resolves nothing. But the peers had started a minute before, and the nodes then resolve it twice:
once for the missing heartbeat, and again for the new one. By the times, the last peer waits 30 s for each. Leaving out the second, and the first where another node has begun the heartbeat, should halve that minute. It has not been tried.
