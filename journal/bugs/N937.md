# N937: A short gap can still give a flapping fault an all-clear

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/test_failures.py::test_a_spell_that_falls_in_a_gap_of_a_second_keeps_its_alert_open`, `tests/lab/sim/test_flapping_in_a_failover.py`
- **Found by:** the author of [N935](N935.md)'s fix, in the simulator

**How it showed.** Both probers were paused for 1 s, over a spell of 0.3 s. The alert resolved 30 s after the spell before. With the only analyzer paused for 1.5 s in every 2.5, an all-clear came 65 to 69 s after the fault's end.
On real processes a tester also saw it with two stores paused for 2.3 s, twice in two runs; that was not traced.

**Cause.** Gaps are found from the probers' reports, which come each half second, so a short one is not told from a late report.

**First fix.** N935 brought the shortest gap that counts down from 3 s to about 1.75 s. Then any idle time that the probers themselves report was counted ([rule 8](../exit-rules.md)).
That still asked whether *all* probing had stopped. With one of two probers killed, its racks' alerts resolved as before ([B-F5](B-F5.md)).

**Fix.** `evidence/lapses.py` keeps each rack's last lapse. A rack has one if its prober was idle, deaf or silent, or another took it over; and every switch has one if an analyzer falls silent.
The clean spell then begins again, but ends 50 s after the last loss at the latest, since an all-clear is due in 60 s.
