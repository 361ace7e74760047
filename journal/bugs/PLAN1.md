# PLAN1: `plan` understates copies 10 to 58 times on a small fabric with background loss

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/cli/test_plan.py::test_a_sound_fabric_with_background_loss_makes_copies_within_the_planned_range`

**How it showed.** For `rail-with-spines.yaml` it said 1,282 copies a second. With a loss of 2 in a million, and 1% of copies lost, four simulations made 13,000 to 74,000.

**Cause.** It counted only the baseline. Follow-up depends on the fabric's own losses, which no plan knows.

**Fix.** A weaker statement: that figure is called the least, and the most is given beside it, by the allowance for follow-up. The range is very wide unless `probing.budget` is set.
