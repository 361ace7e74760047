# N561: A bad uplink that is named from its leaf is resolved once that leaf loses IP-in-IP and its mirror

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/test_alert_life.py::test_a_black_hole_that_is_named_from_a_leaf_that_goes_dark_is_cleared_only_if_mended`, `tests/lab/sim/test_alert_life.py::test_an_uplink_to_a_leaf_that_goes_dark_is_cleared_only_if_mended`
- **Found by:** a tester of the core, in the simulator

**How it showed.** A ToR's uplink was dead, or a black hole for 20% of flows. Its alert resolved at 46 s and at 37 s, while the link was still bad.

**Cause.** A reply that the link loses is last seen at the ToR, and no copy says which leaf was next. So it was never weighed against the leaf, while the replies
that got through were counted for it.

**Fix.** Where loopbacks cannot go, such replies end the clean spell of a fault that eats what comes from below, if they are more than background.

**Cost.** They may be lost on the ToR's other uplinks, or by the ToR. The leaf's alert then stays open until that loss ends too.
