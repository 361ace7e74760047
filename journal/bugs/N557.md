# N557: With one prober, two top switches that die together are not paged

- **State:** fixed
- **Kind:** late or missed
- **Test:** `tests/lab/sim/test_dead_twins.py::test_two_of_four_top_switches_that_die_together_are_paged_with_one_prober`
- **Found by:** a tester of [L19](L19.md)'s fifth fix, which caused it

**How it showed.** With two of four borders dead, one or both had no page and no notice in three real runs of four, and in two simulated runs of four.

**Cause.** Top switches had become twins, and so were weighed as in [N624](N624.md), as whole switches. With one prober all their losses lie on one link, so the check before an alert counted none.

**Fix.** Top switches are weighed as before, by their dead links. In the four simulated runs both were then paged within 0.9 s.
