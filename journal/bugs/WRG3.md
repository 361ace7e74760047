# WRG3: A leaf is paged for late replies that are given another probe's path

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/analyzer/test_evidence.py::test_a_late_reply_that_sets_out_another_way_does_not_keep_the_path_of_its_runs_first`

**How it showed.** In `production:64400011` a dead spine took the late replies of an overloaded rack, and the sound leaf between them was paged. The listed paths led from that leaf to spines of another plane.

**Cause.** At the first look, a reply that had not yet left its host was given the path of those that had. It then set out by the other leaf. The hop after its last copy kept the borrowed name, so the dead spine did not explain it.

**Fix.** Hops without a copy are filled in anew at each look, and only from a probe that came by the same switch (`analyzer/runs.py`).
