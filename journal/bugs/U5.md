# U5: The warning of a maintenance that begins at once can miss a link that was just shut

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/api/test_late_requests.py::test_maintenance_that_begins_at_once_warns_of_a_link_that_was_just_shut`
- **Found by:** a review of the defaults

**Cause and fix.** See [DRN1](DRN1.md). This test's shut link was mended in the same way.

No probe shows a link's load, and each answer lists that under `untested`. For a bundle's members, see [DRN2](DRN2.md).
