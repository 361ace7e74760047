# DRN1: The warning of a forced maintenance can miss a link that was just shut

- **State:** partly fixed
- **Kind:** wrong answer
- **Test:** `tests/api/notify/test_repair_desk.py::test_a_forced_maintenance_does_not_call_a_drain_safe_beside_a_link_just_shut`

**How it showed.** By reading, after the fix of [SAFE2](SAFE2.md).

**Cause.** Such a request answered at once, by probes up to 12 s old.

**Fix.** A forced `POST` begins the maintenance at once, and then waits for new probes before it says `safe`. `PUT` goes by the last 4 s of its view.

**Left.** `PUT` still answers at once, since programs take its answer for the start of the maintenance. No probe can by then have shown a link that was shut a moment before.
