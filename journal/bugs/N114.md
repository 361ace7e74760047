# N114: A faulty leaf gets an all-clear once all its links downwards are shut

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/test_look_alikes.py::test_a_leaf_gets_no_all_clear_for_its_way_down_while_that_leads_nowhere`

**How it showed.** A leaf lost 5% on its way down. Its links to the ToRs were shut, or the ToRs switched off, and 30 s later its alert was resolved.

**Cause.** The fix for [W4](W4.md) knew of a switch that is cut off from above, and of one link. Here loopbacks still reached the leaf, and those that died on the shut links counted as clean.

**Fix.** Such a switch is drained too (`Evidence._leads_nowhere`).

**Cost.** Its alert stays open until one of those links is back, also if the fault was on its upper side.
