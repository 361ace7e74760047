# DRN1: The warning of a forced maintenance can miss a link that was just shut

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/notify/test_repair_desk.py::test_a_forced_maintenance_does_not_call_a_drain_safe_beside_a_link_just_shut`

**How it showed.** By reading, after the fix of [SAFE2](SAFE2.md).

**Cause.** Such a request answered at once, by probes up to 12 s old.

**Fix.** A forced `POST` and a `PUT` begin the maintenance at once, and then wait for new probes before they call the drain safe.
A `PUT` with `wait=false`, or by default with `as_of`, is answered at once and always has a warning.

**Cost.** A `PUT` with no warning takes 2 to 7 s.

**The test was replaced.** Its view said for ever that the link had carried traffic 3 s before, which is a link that goes on working. The traffic on the shut link now ages.
