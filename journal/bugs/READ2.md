# READ2: A nearly dead ToR gives a false `ambiguous_loss` notice at the other ToR of its pod

- **State:** open
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/test_still_wrong.py::test_a_nearly_dead_tor_brings_no_notice_for_the_other_tor_of_its_pod`
- **Found by:** a second reading of the tests, in the simulator

**How it showed.** A pod had two ToRs with ERSPAN I and no egress copies, sprayed packets, and three hosts each that limit their replies. One ToR dropped 99.98%. On four of seeds 1 to 6 the sound one got `ambiguous_loss`, which the runbook says to treat as a fault.
On three of those four the faulty ToR was not paged either ([CORE3](CORE3.md)). Without the fault there was no false notice.

**Cause.** Not traced. It has not been tried on real processes, and no fix was tried.
