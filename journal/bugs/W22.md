# W22: The checker did not count updates, or a second alert for one link

- **State:** fixed
- **Kind:** other
- **Test:** `tests/lab/checks/test_checks.py::test_a_broken_record_is_caught`

**How it showed.** W8, W9 and W18 passed every check.

**Fix.** `link_alerted_once` fails a firing at one end of a link while the other end's alert is open, if one fault is the only cause of both.
`no_update_storms` fails over 5 updates of an alert between two changes of the trouble at its switch. That number is chosen: one
update each for severity, kind, part and rate, and one for direction, class and size.
