# BRK8: The timeline loses the time of a loss that was mitigated before any api node saw it

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/repair/test_between.py::test_an_alert_that_was_mitigated_before_any_node_saw_it_keeps_the_time_of_its_loss`
- **Found by:** an independent attempt to break the fix of [ASK6](ASK6.md), on real processes

**Cause.** That fix took the time before a mitigation to be filed already.

**Fix.** After a gap, each open alert that the timeline lacks is first filed from its firing on.
