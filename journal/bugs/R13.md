# R13: 5% loss from a top switch to the only prober is missed half of the time

- **State:** fixed
- **Kind:** late or missed
- **Test:** `tests/lab/sim/test_ordinary_fabrics.py::test_a_top_switch_that_loses_on_its_way_to_the_only_prober_is_named`

**How it showed.** On 3 of 6 seeds, with the fix for [I3](I3.md) in. The test is I3's, and runs one seed.

**Cause.** The link was weighed at the rate that its far end had left over, often none, so a full queue fitted better. Its trial
was also cleared again and again before it could be proved.

**Fix.** A lone link is weighed with all of its losses, and its trial goes on meanwhile. Then 18 of 18 were alerted. (Commit
71856f6.)

**Attempts that failed.** Two earlier forms missed 1 of 6 and 2 of 9.
