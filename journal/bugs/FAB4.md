# FAB4: Below a switch that corrupts everything, a second corrupting switch is not paged

- **State:** partly fixed
- **Kind:** late or missed
- **Test:** `tests/lab/sim/test_retests.py::test_a_fault_that_can_no_longer_be_met_keeps_its_alert[probes arrive damaged]`
- **Found by:** an independent test of alerts on real processes

**How it showed.** A ToR was paged for corrupting 5%. Its pod's only leaf then corrupted everything, and 30 s later the ToR's alert was resolved.

**Cause.** Damage is placed at the first changed copy. A probe that arrives damaged still counted as a clean crossing of each later hop.

**Fix.** While over three quarters of its probes arrive damaged, a corrupting switch earns nothing towards its all-clear (`search/retest.py`).

**What is left.** If the upper fault comes first, the ToR is not paged, and can read healthy.

**Later.** The second switch now reads `masked`. It is still not paged, which has no test.

**Refiled.** Nothing false is left: the second switch does not read healthy, and an alert that it already has stays open. It is missed.
