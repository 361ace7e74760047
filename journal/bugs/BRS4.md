# BRS4: A leaf that boots with no mirror and no IP-in-IP still counts as off

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/repair/test_simulated.py::test_a_leaf_that_is_back_without_its_mirror_and_ip_in_ip_is_not_mitigated`, `tests/repair/test_parts.py::test_a_leaf_that_seems_off_is_in_use_if_its_racks_answer_and_have_no_other`

**How it showed.** An independent attempt to break the fixes of SAFE1 to SAFE8 found it, on real processes. A lossy leaf was switched off, and came back without hopsight's configuration.
It read mitigated while it dropped 2%, and was safe to drain as its pod's only leaf.

**Cause.** Loopbacks die at such a switch and it sends no copy, just as when it is off. Routed probes show that it forwards only where no other switch joins the two that copied them.

**Fix.** If a rack answers though all its ways seem out, a drain takes each of them to be in use. A link is not out while its lower end is out of sight.
A switch is not mitigated while loss beside it has a notice.

**What that left.** It read mitigated whenever there was no such notice: for 7.4 s at 2% loss, and for good at 0.01%.

**Second fix.** The analyzers list the answered runs of the census that no switch of a tier copied (`analyzer/carried.py`). A silent switch is not out while those are a quarter of its share or more.
Both cases now end within 4 s of its return.

**Cost.** A switch that is really off is not mitigated while another on the same ways has no working mirror.

Its `out_of_service` notice ends too, if the mirrors of all the other switches on those ways work.
