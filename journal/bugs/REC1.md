# REC1: After one clustered Alertmanager restarts, an open alert pages every 15 s

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/notify/test_distinct_pages.py::test_a_restarted_peer_is_given_the_first_labels_though_the_servers_have_changed_hands`
- **Found by:** an independent test with two clustered Alertmanagers

**How it showed.** A paged ToR's server got another team, and one peer was restarted. The pager got two pages every 15 s from then on.

**Cause.** Only each peer remembered a page's first routing labels. The restarted one was given today's, so each peer's notification overwrote the other's in their shared log.

**Fix.** The first labels of each page and warning are stored in the ledger, and every peer gets those. So is the fact that a page of 0.2.0 stands for an alert.

**Cost.** One more write to the ledger before a page. If that fails, the page goes out all the same.
