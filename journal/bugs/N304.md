# N304: One bad link pages from both ends in the same instant

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/localizer/alerts/test_explained_alert.py::test_a_link_that_is_proved_from_both_ends_in_one_pass_pages_once`, `tests/ledger/test_late_writes.py::test_two_localizers_cannot_page_one_link_from_both_ends`
- **Found by:** a tester of the operator's tools, and a tester of the core

**How it showed.** Three times on real processes, on busy cores; twice two localizers wrote. Both alerts stayed open.

**Cause.** The check for an alert at the far end saw neither one that was still being written, nor one that another localizer had just written.

**Fix.** A link's first alert waits while one for its far end is being written, and the ledger's transaction refuses it if that end is alerted for the
link. Both tests fail without the fix.

**Cost.** Up to two writes to the ledger more, for such an alert.
