# BRK3: An api node that was paused files an alert over the time in which it was mitigated

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/repair/test_between.py::test_a_mitigated_time_stays_so_if_another_node_was_paused_throughout`, `tests/repair/test_between.py::test_a_node_that_wakes_does_not_file_over_a_mitigation_that_the_other_has_yet_to_save`
- **Found by:** an independent attempt to break the fix of [ASK6](ASK6.md), on real processes

**Cause.** It went by what it had last seen itself.

**Fix.** After a gap it goes on from the timeline's last record. That may be 15 s old, so whoever reads the timeline also takes out of an alert's time all in which any node saw it mitigated.
