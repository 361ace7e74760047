# REC5: After Alertmanager restarts, a grown alert's earlier page is never resolved

- **State:** fixed
- **Kind:** other
- **Test:** `tests/notify/test_distinct_pages.py::test_a_grown_alerts_earlier_page_is_resolved_though_the_peer_has_restarted`
- **Found by:** an independent check of a record of requests

**How it showed.** The alert ended, and the pager got the all-clear of its second page only.

**Cause.** Only pages that the peer held were resolved, but for one repeat at the restart, when this alert was still open.

**Fix.** Every page of an alert is resolved when it ends, whether or not the peer holds it.
