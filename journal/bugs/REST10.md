# REST10: The Python client cannot pass a hole in the alerts, and stops at a proxy's refusal

- **State:** fixed
- **Kind:** other
- **Test:** `tests/api/test_moved_alerts.py`, `tests/api/test_proxy_refusals.py`
- **Found by:** an independent test of the clients and connectors, by reading

**How it showed.** The manual offers `on_hole` for both feeds, and `follow_alerts` and `read_alerts` did not take it. A 404, 408 or 429 from a proxy before one api node ended a call, or a follower, though the other node was sound.

**Cause.** Holes in the alert feed came later than the client. Every 4xx was taken for an api node's answer.

**Fix.** Both methods take `on_hole`. Those three statuses lead to the next node, unless the answer is JSON, as a node's own is.

**Cost.** A follower whose addresses all lead to a proxy's 404 waits, as it does for nodes that are down.
