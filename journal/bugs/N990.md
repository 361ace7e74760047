# N990: Beside a dead spine, a dead link's alert gives a quarter of its rate

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/test_side_by_side.py::test_a_tors_dead_link_below_a_dead_spine_is_named_as_a_link`, `tests/localizer/alerts/test_shown_details.py::test_the_rate_leaves_out_the_probes_from_before_the_fault_began`

**How it showed.** `spine-0-0` is dead, and `leaf-0-1` drops all that it sends to `tor-0-1`. The alert names that link, but at 5.8 s it is updated to a black hole of 24%.

**Cause.** The ToR's trial had begun at 1.4 s, for the dead spine, and the link died at 2 s. The rate was the mean over the whole count, three quarters of which was from before the fault. So the first page was wrong too.
It had passed at `a4898697` by its draws, as far as we can tell; the commits were not bisected.

**Fix.** Where the last half second's probes have lost over twice the count's mean, beyond chance, the alert gives their rate (`extent._since_onset`). The page now says 69%.
