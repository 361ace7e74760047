# READ2: A nearly dead ToR gives a false `ambiguous_loss` notice at the other ToR of its pod

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/test_still_wrong.py::test_a_nearly_dead_tor_brings_no_notice_for_the_other_tor_of_its_pod`, and the last test of `tests/localizer/test_notices.py`
- **Found by:** a second reading of the tests, in the simulator

**How it showed.** A pod had two ToRs with ERSPAN I and no egress copies, sprayed packets, and three hosts each that limit their replies. One ToR dropped 99.98%. On four of seeds 1 to 6 the sound one got `ambiguous_loss`, which the runbook says to treat as a fault.
On three of those four the faulty ToR was not paged either ([CORE3](CORE3.md)). Without the fault there was no false notice.

**Cause.** The notice said that all the pod's ToRs lose many packets on their way in. One ToR dropped nearly all, and the other's hosts did. Whenever the ToR's copy of such a probe went missing, it seemed lost on its way in.

**Fix.** The notice needs more such losses than twice the missing copies would give. False notices went from 4 seeds of 8 to none. The faulty ToR is still missed in four, which is [CORE3](CORE3.md).

**Tried first.** Taking those losses off the pod's share altogether. That share also keeps the leaves from being blamed, and with an unmeasured mirror it hid a true loss of 30%. So only the notice asks for more.
