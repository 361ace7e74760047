# FAB2: A ToR that drops full-size packets gets its all-clear once their copies stop arriving

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/test_retests.py::test_a_fault_that_can_no_longer_be_met_keeps_its_alert[large copies stop]`
- **Found by:** an independent test of alerts on real processes

**How it showed.** A ToR was paged for 5% of packets of 1,470 bytes or more. The management path then stopped carrying large copies, and 30 s later the alert was resolved.

**Cause.** Every probe that crossed the fault's place counted as clean, whether or not it could have shown the fault.

**Fix.** One more condition for every all-clear (`search/retest.py`): probes like the lost ones must have been spared, so many that the fault would have taken three.
They must be large unless small ones were lost too, and routed if the large ones were. They must cross the one port that the losses used, if there is one.
Large probes count for nothing while their copies do not arrive. From the 15th clean second such probes are ordered, if too few have come. The alert's signature carries the port and the size through a takeover.

**Cost.** A mended fault keeps its alert for as long as no such probe can get there.
