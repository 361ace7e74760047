# PAGE4: An api node pages a link that is in maintenance

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/notify/test_distinct_pages.py::test_a_node_that_has_yet_to_read_a_links_maintenance_does_not_page_it`
- **Found by:** an independent check of a record of requests

**How it showed.** Api nodes started without a quorum. When it returned, one paged an alert that had been held back. So could any node in the first second of a maintenance.

**Cause.** The notifier tried once to read the maintenance and the servers' labels, and went on if that failed. Later it used a copy that was up to a second old.

**Fix.** It reads the maintenance after the alerts, whenever it has a page to post, and the labels too unless they are under 3 s old. Without them it posts no page.

**Cost.** One more read of the ledger before a page.
