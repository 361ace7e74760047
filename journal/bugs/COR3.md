# COR3: An unchanged fault of a line chip pages again, without its chip

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/test_other_wirings.py::test_a_chips_alert_keeps_its_chip_and_pages_once_while_rules_keep_probes_off_the_other_chips`

**How it showed.** In an independent test on real processes, `probing only --pod pod-0` widened an acknowledged alert for a spine's chip to the whole spine. That paged again. It then showed with no rule too, in 4 runs of 5, since a chip is followed by way of its own links.

**Cause.** With the other chips unprobed, a whole side fits as well as the chip, and is the simpler fault. A link was kept in that case, and a chip was not.

**Fix.** An alert keeps its chip until a proof has a sure loss that did not meet it.
