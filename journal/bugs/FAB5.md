# FAB5: Excluding a rack gives an all-clear for a leaf that drops its east-west traffic

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/test_retests.py::test_a_fault_that_can_no_longer_be_met_keeps_its_alert[the rack is excluded]`
- **Found by:** an independent test of alerts on real processes

**How it showed.** A leaf dropped 5% of the east-west packets from one of its two ToRs, and was paged as a whole. That rack was excluded, and 30 s later the alert was resolved.

**Cause.** The fault was followed as one way through the leaf, so the other ToR's loopbacks counted as clean.

**Fix and cost.** As for [FAB2](FAB2.md): if nine losses in ten used one port, the all-clear needs probes over that port. Losses on several ports are still cleared by any of them.
