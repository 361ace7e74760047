# CLI8: A page is routed by a label that was removed before its fault began

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/notify/test_distinct_pages.py::test_a_page_is_routed_by_the_labels_that_were_confirmed_just_before_it`
- **Found by:** an independent test of the clients, in one page of six

**Cause.** Labels that had been read in the last 3 s counted as fresh, and heavy loss pages in under a second.

**Fix.** They are read before each new page.

**Cost.** One small read of the ledger before a page, and more only if they have changed.
