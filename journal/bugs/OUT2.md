# OUT2: A warning that turns critical in its link's maintenance is held back

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/repair/test_drains.py::test_an_open_warning_that_turns_critical_in_its_links_maintenance_is_not_held_back`

**How it showed.** By reading, and then in the test. An alert that was open before the maintenance was held back once it grew. Alertmanager is told that the warning is over when the severity changes, so it would have had an all-clear and no page.
The other way round, to extend a link's maintenance released the page that it held back.

**Cause.** The time of the alert's last growth was compared with that of the maintenance's last extension.

**Fix.** The alert's firing is compared with the link's `since`, which an extension keeps.
