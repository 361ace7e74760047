# N304: One bad link pages from both ends in the same instant

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/localizer/test_explained_alert.py::test_a_link_that_is_proved_from_both_ends_in_one_pass_pages_once`
- **Found by:** a tester of the operator's tools

**How it showed.** Once on real processes, on busy cores. Both alerts stayed open.

**Cause.** The check for an alert at the far end did not see one that was still being written.

**Fix.** A link's first alert waits while one for its far end is being written. The test fails without the fix.

**Cost.** Up to one write to the ledger, for that alert.
