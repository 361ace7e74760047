# BRS4: A leaf that boots with no mirror and no IP-in-IP still counts as off

- **State:** partly fixed
- **Kind:** wrong answer
- **Test:** `tests/api/repair/test_parts.py::test_a_leaf_that_seems_off_is_in_use_if_its_racks_answer_and_have_no_other`

**How it showed.** An independent attempt to break the fixes of SAFE1 to SAFE8 found it, on real processes. A lossy leaf was switched off, and came back without hopsight's configuration.
It read mitigated while it dropped 2%, and was safe to drain as its pod's only leaf.

**Cause.** Loopbacks die at such a switch and it sends no copy, just as when it is off. Routed probes show that it forwards only where no other switch joins the two that copied them.

**Fix.** If a rack answers though all its ways seem out, a drain takes each of them to be in use. A link is not out while its lower end is out of sight.
A switch is not mitigated while loss beside it has a notice.

**Left.** It reads mitigated whenever there is no such notice: in the simulator for 7.4 s at 2% loss, and for good at 0.01%. On real processes it still did after 15 s at 2%. See `tests/known_failures/BRS4.txt`.
Not tried: counting, for each rack, the answered probes that no switch of that tier copied.
