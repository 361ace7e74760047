# LIFE6: Beside a leaf with a silent mirror, a ToR's alert is narrowed to one link and then resolved

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/localizer/test_links_beside.py::test_a_link_is_not_named_alone_once_the_mirror_beyond_the_other_has_stopped`, `tests/lab/sim/test_beside_a_dark_leaf.py`
- **Found by:** an independent test of alerts' lives, on real processes

**How it showed.** No switch ended IP-in-IP. A ToR dropped 5% with its copies, and was paged. The mirror of one of its two leaves stopped, and the alert was narrowed to the link with the other.
About 31 s after that link was shut the alert resolved, though the loss went on.

**Cause.** What is lost beyond the silent mirror is put on no switch, so the other link fits best. Once that is shut, the probes that get through still count as clean.

**Fix.** Where no loopback passes, a silent mirror hides its link even if that switch has no trial, and a ToR that is reached only past silent mirrors earns no clean time. With the first alone the alert still resolves.

**Cost.** The alert of such a ToR stays open after its repair, until probes reach it past a working mirror.

**Later.** In an independent rerun the false all-clear was gone, but 2 alerts of 7 still narrowed to the sound link. That has no test.

**For the whole ToR.** That rule held only for a fault on one link. Once such a ToR was paged promptly, as a whole, its alert resolved in the same way. It now holds for both.

**Since details are [measured](../arms.md).** The narrowing was reproduced by hand: in the 3 s before a mirror counts as silent, the probes that came by its link counted as spared. A link whose far end has been silent for 1 s is now in no arm, and an alert for a switch is not narrowed while all its other links are so. It was not run again on real processes.
