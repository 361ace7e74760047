# REST8: With clustered Alertmanagers, a node's start gives `HopsightBlind` a false all-clear

- **State:** fixed
- **Kind:** false statement
- **Test:** `tests/notify/test_node_start.py`
- **Found by:** an independent test of the clients and connectors

**How it showed.** An api node was restarted, and 4 s later the probers died. The pager got the page, an all-clear, and the page again.

**Cause.** A node that started took each peer for restarted, and resolved `HopsightBlind` there again. The later peers of a cluster pass that on after 15 or 30 s, by when it ended the new page.

**Fix.** A node that starts does so only if the peer holds no heartbeat.

**Cost.** None. Blindness that begins within that time of a peer's own restart, or of an earlier blindness's end, can still meet the same delay.
