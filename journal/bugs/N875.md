# N875: A top switch with rare outages reads healthy against its marked probes

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/localizer/test_healthy.py::test_unmarked_probes_that_meet_no_outage_do_not_overrule_marked_ones_at_a_top_switch`
- **Found by:** cutting down a seed of [N4](N4.md)

**How it showed.** In `production:3700021` a border with outages read healthy once. On hand-built evidence it did so while its marked probes lost 0.2%.

**Cause.** Either kind of probe may clear a test, and the unmarked ones had met no outage. Elsewhere `lossy_links.py` then forbids `healthy`, but it does not watch the links to the probers.

**Fix.** A top switch is not healthy while its marked probes speak for the promised loss by twice the usual odds, with losses in five or more half-seconds (`LossBounds.losing_tops`). One burst does not count.
The test's first case fails without the fix. The seed itself no longer showed it.

**Cost.** A sound top switch reads `partial` a little more often beside a loss that is not yet proved.
