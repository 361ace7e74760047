# PILE1: A sound switch is paged for louder losses further on that lack a copy

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/test_piled_up_trouble.py`
- **Found by:** [the search](../false-pages.md) of piled-up trouble

**How it showed.** Four ways. Stalled hosts alone paged their leaf for 0.6%. A leaf's black hole paged a ToR below it, with sprayed replies. In `real-gear:63200002` a border's outages paged a spine. And in `bonds:63300002` a ToR's paged its partner.

**Cause.** About one loss in a hundred lacks its last copy, and so seems lost a step sooner. The weighing allows for that only as far as it has the loud cause right, from a thin sample. In the third case the spine's mirror had last been measured 47 s before.

**Fix.** `inference/echoes.py` counts, from the whole log, how many such echoes each place should have. Losses there are sure only if they are three times as many. A mirror that was not measured in the 3 s before, for that size, is taken to miss a quarter.

**Cost.** A quiet fault just before a loud one on the same way must be proved by other probes, such as loopbacks.
