# FAB1: A link to a prober gets an all-clear when that prober's NIC stops receiving

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/test_untested_parts.py::test_the_alert_for_a_link_to_a_prober_stays_open_when_that_probers_nic_stops_receiving`

**How it showed.** On real processes, in three runs of seven, the alert ended and the border read healthy while the link still lost.

**Cause.** The fix for [COR1](COR1.md) asked only whether the prober still reports. A deaf one does.

**Fix.** A deaf prober counts as one that tests nothing (`evidence/evidence.py`).
