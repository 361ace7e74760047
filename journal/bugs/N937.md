# N937: A short gap can still give a flapping fault an all-clear

- **State:** open
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/test_failures.py::test_a_spell_that_falls_in_a_gap_of_a_second_keeps_its_alert_open`
- **Found by:** the author of [N935](N935.md)'s fix, in the simulator
- **Known issue:** If a fault comes in short spells, and one falls wholly in a gap of hopsight's own of under 2 s, or in a lost quorum of 2 to 3 s, its alert can resolve, and page anew at the next spell. While the only analyzer is paused again and again, an all-clear can instead take over 60 s.

**How it showed.** Both probers were paused for 1 s, over a spell of 0.3 s. The alert resolved 30 s after the spell before. With the only analyzer paused for 1.5 s in every 2.5, an all-clear came 65 to 69 s after the fault's end.
On real processes a tester also saw it with two stores paused for 2.3 s, twice in two runs; that was not traced.

**Cause.** Gaps are found from the probers' reports, which come each half second, so a short one is not told from a late report.

**What was tried.** N935 brought the shortest gap that counts down from 3 s to about 1.75 s. Nothing was tried for shorter ones.
