# W21: The checker did not look at an alert's direction, class or size

- **State:** fixed
- **Kind:** other
- **Test:** `tests/lab/checks/test_checks.py::test_an_alert_gives_only_the_direction_class_and_size_of_its_fault`

**How it showed.** W6 and W7 passed every drill and simulation: the checker's copy of an alert lacked those fields.

**Fix.** `alert_details_true` judges them 10 s after a fault is first named, as for its part and rate. An alert may leave each out. As in
the audit, `up` or `down` is true of loss both ways, and `across` is not. On a link the direction must be that of its packets, from either end.

**Not judged:** what an alert says of them in its first 10 s, or after that moment. Of 336 judged alerts none was false, but three
began with a false class or direction that an update then took back, as in `loud:400002` and `production/calm:940001`.
