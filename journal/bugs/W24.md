# W24: The checker missed pages during maintenance

- **State:** fixed
- **Kind:** other
- **Test:** `tests/lab/checks/test_checks.py::test_maintenance_holds_back_a_rise_to_critical_and_an_alert_from_the_far_end`

**How it showed.** W5 passed, since only a `firing` on the switch itself was looked for.

**Fix.** `no_false_alerts` also fails a rise to critical, and either of them from the far end of a link to the switch.
