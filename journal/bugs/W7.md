# W7: An open alert's class, size and direction are never corrected

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/test_alert_life.py::test_an_open_alert_stops_saying_one_class_or_one_way_when_others_are_lost`

**How it showed.** The alert said "storage class, going down" while the default class, or the way up, was losing too.

**Cause.** `alerting._tell` compared only the kind, link, chip and rate.

**Fix.** The alert stops naming a direction, class or size once others are proved lost. (Commit 545c439.)
