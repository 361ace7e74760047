# SRCH4: A top switch that is switched off can be paged as down

- **State:** open
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/test_searched_seeds.py::test_a_top_switch_that_is_switched_off_just_after_another_died_is_not_paged`

**How it showed.** Two of the tests' simulations, run on another seed, paged a border that was only switched off. In one, another border had died 0.35 s before.

**Cause.** Not traced.

**Fix.** None tried.
