# TWIN4: Without IP-in-IP, a dead spine's alert lists loopbacks that a border refused

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/test_heavy_loss.py::test_a_dead_spines_alert_lists_no_loopback_that_a_border_refused`

**How it showed.** With spraying and no IP-in-IP, an update of a dead spine's alert listed three probes that had died in the borders. It did so on 2 of 8 unused seeds.

**Cause.** Loopbacks that were last copied by a switch that refuses them count against no neighbour. But a switch was said to refuse them only while none of its links read dead, and the links to that spine did.

**Fix.** The rule now holds for every switch that loopbacks cannot visit.
