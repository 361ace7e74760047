# BRP10: Beside an api node of 0.2.0, each new alert pages twice

- **State:** open
- **Kind:** other
- **Test:** `tests/api/notify/test_distinct_pages.py::test_an_alert_that_nodes_of_both_releases_post_at_once_is_one_page`
- **Found by:** an independent attempt to break a fix

**How it showed.** Four alerts of four, while one api node was upgraded and the other was not.

**Cause.** Both read the peer before either has posted, and only the new one adds `alert_seq`.

**Why it stays.** Resolving either page would be a false all-clear, and waiting for the old node would delay every page. It ends with the last old api node. No fix was built.
