# U5: The warning of a maintenance that begins at once can miss a link that was just shut

- **State:** open
- **Kind:** wrong answer
- **Test:** `tests/api/test_late_requests.py::test_maintenance_that_begins_at_once_warns_of_a_link_that_was_just_shut`
- **Found by:** a review of the defaults

**Mended so far.** `drain-check`, and a `POST /maintenance` that is not forced, wait for probes that were sent after the question.

**Left.** `PUT /maintenance/SWITCH` and a forced `POST` answer at once, from evidence that is a few seconds old. To wait would make each take 2 to 7 s, where a script that follows the documents of 0.2.0 may allow it less. That was not built.

No probe shows a link's load, or how many of a bundle's members are up. Each answer lists those under `untested`.
