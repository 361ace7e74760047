# LIFE6: Beside a leaf with a silent mirror, a ToR's alert is narrowed to one link and then resolved

- **State:** partly fixed
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/test_beside_a_dark_leaf.py::test_its_alert_is_not_narrowed_to_the_other_link_nor_resolved_when_that_is_shut`
- **Found by:** an independent test of alerts' lives, on real processes

**How it showed.** No switch ended IP-in-IP. A ToR dropped 5% with its copies, and was paged. The mirror of one of its two leaves stopped, and the alert was narrowed to the link with the other.
About 31 s after that link was shut the alert resolved, though the loss went on.

**Cause.** What is lost beyond the silent mirror is put on no switch, so the other link fits best. Once that is shut, the probes that get through still count as clean.

**Fix.** Where no loopback passes, a silent mirror hides its link even if that switch has no trial, and a ToR that is reached only past silent mirrors earns no clean time. With the first alone the alert still resolves.

**Cost.** The alert of such a ToR stays open after its repair, until probes reach it past a working mirror.

**Later.** In an independent rerun the false all-clear was gone, but 2 alerts of 7 still narrowed to the sound link. That has no test.
