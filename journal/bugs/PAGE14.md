# PAGE14: Through the relay a large post never arrives, and then nothing pages

- **State:** fixed
- **Kind:** late or missed
- **Test:** `tests/notify/test_relay.py::test_a_relay_passes_on_the_largest_post`
- **Found by:** an independent stress test

**How it showed.** After 130 alerts and a restart of Alertmanager, the node with the ledger got nothing more through the other node.

**Cause.** All that was due went in one post, and the relay was served under the users' limit of 64 KB. Notices and the stand-in's requests had the same limit.

**Fix.** Pages and notices go in posts of at most 512 KB, with new pages ahead of rewordings and ends. A post that is refused does not hold up the next. The cluster's own routes take 16 MB.
