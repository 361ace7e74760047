# BRK11: A hung Prometheus makes `maintenance start` fail at every api node

- **State:** fixed
- **Kind:** other
- **Test:** `tests/api/test_hung_prometheus.py::test_drains_are_still_judged_in_time`
- **Found by:** an independent attempt to break the fix of [DRN2](DRN2.md), on real processes

**Cause.** That fix asked Prometheus in the one turn that all questions about drains share.

**Fix.** It is asked in its own queue, and gets 2 s in all. The members are otherwise unknown.
