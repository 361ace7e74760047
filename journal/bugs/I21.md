# I21: With one of two probers down, a top switch's loss towards the other is never alerted

- **State:** fixed
- **Kind:** late or missed
- **Test:** `tests/lab/sim/test_lone_prober.py::test_without_egress_copies_loss_on_the_way_to_the_other_prober_is_told_from_its_own`

**How it showed.** With no egress copies, 5% at a border on its way to the one live prober was not alerted in 10 s.

**Cause.** The fix for [I3](I3.md) applies to a link that is all of one side, and counted the dead prober's link.

**Fix.** A link to a prober from which no probe has come during the trial is left out (`weigh._in_use`). It is alerted in 0.5 s.
