# ROLL2: A restart of an api node pages a link that was mended in maintenance

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/notify/test_distinct_pages.py::test_api_nodes_that_restart_after_its_maintenance_page_only_the_link_that_has_lost_since`
- **Found by:** an independent test on real processes

**How it showed.** One node restarted after the maintenance had ended, and before the alert resolved. It paged 2 s later.

**Cause.** `Holds` was only in one process's memory. And a node that has just started has no view, which read as a link that is not clean.

**Fix.** The end or expiry of a link's maintenance stays in the ledger for a minute, on a lease (`ledger/repairs/ended.py`). Any node takes the hold up from that, if the link has been clean since the end, or the alert resolved within 30 s of it.
A node that has just started waits for its first view, for 3 s at most.

**Cost.** A link that still loses is paged up to 8 s later, if every api node restarts within that minute.
