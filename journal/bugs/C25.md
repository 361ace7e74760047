# C25: A test of the web page does not find "Busy or silent hosts" among an alert's ruled-out causes

- **State:** fixed
- **Kind:** other
- **Test:** `tests/api/web/test_night_shift.py::test_inject_see_the_alert_open_its_evidence_acknowledge_and_lose_the_api`

The same cause as [R14](R14.md).
