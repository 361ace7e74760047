# SRCH4: A top switch that is switched off can be paged as down

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/test_searched_seeds.py::test_a_top_switch_that_is_switched_off_just_after_another_died_is_not_paged`

**How it showed.** Two of the tests' simulations, run on another seed, paged a border that was only switched off. In one, another border had died 0.35 s before.

**Cause.** There were two.

- No copy shows which top switch a lost probe was sent to. One link to the dead border read as avoided, since its first deaths were told of late, and later ones were put on the border that was off. That one waited for the count of deaths for only 3 s.
- Mirrors could not copy full-sized probes. Those for hosts that were off then left no copy at all, and were put on the link to the border that was off. The guard asked the ToR's mirror, which read sound by loopbacks that had shrunk on their way.

**Fix.** The second of two twins waits for as long as the first one's death accounts for the count, and the first keeps its claim on every link (`evidence/twins.py`).
And where the next switch cannot copy large probes, the ToR is not taken to (`evidence/link_counts.py`). The second case is in `tests/lab/sim/test_piled_up_trouble.py`.
