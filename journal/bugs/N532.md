# N532: A black hole at a leaf without IP-in-IP pages the sound ToR below it, or nothing

- **State:** partly fixed
- **Kind:** late or missed
- **Test:** `tests/lab/sim/test_unplaced_loss.py::test_a_tor_is_not_named_for_a_black_hole_of_a_leaf_without_ip_in_ip`; expected to fail: `tests/lab/sim/test_unplaced_loss.py::test_but_that_leaf_is`
- **Found by:** a tester of the localizer's fixes
- **Known issue:** Where a leaf ends no IP-in-IP, a black hole for replies on a link to it, or in a ToR below it, may not be alerted.

**How it showed.** The leaf ate 20% of the flows from one ToR, under a probe budget. That ToR was paged in 3 of 4 runs on real processes, and in 4 of
9 seeds in the simulator.

**Cause.** The replies are last seen at the ToR. They counted as its own since loopbacks passed all of its uplinks that were not shut, and the link to
that leaf looks shut.

**Fix.** A link that looks shut, but that routed probes cross, is not taken as cleared for whole runs. Four of the test's five seeds fail without the
fix. It was not rerun on real processes, and nobody has tried to break it.

**Cost.** A ToR's own black hole for replies is not alerted either, while one of its leaves has no IP-in-IP.

**What is left.** The leaf is not named. Nothing shows which uplink a run took that was lost whole.

**Second reading.** The rule applies at any switch, and a link that was shut during the trial can count as crossed, so other faults that take whole
runs may be later too.
