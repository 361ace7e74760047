# FAB6: A link that drops full-size packets gets its all-clear once the servers below are off

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/test_retests.py::test_a_fault_that_can_no_longer_be_met_keeps_its_alert[the servers are off]`
- **Found by:** an independent test of alerts on real processes

**How it showed.** A ToR's uplink was paged for 10% of packets of 1,470 bytes or more. The rack's servers were switched off, and 30 s later the alert was resolved.

**Cause.** Large loopbacks counted as clean. They shrink at each hop, and were too small for this fault.

**Fix and cost.** As for [FAB2](FAB2.md): a fault that was shown by large routed probes ends only by those.
