# BRK3: An api node that was paused files an alert over the time in which it was mitigated

- **State:** partly fixed
- **Kind:** wrong answer
- **Test:** `tests/api/repair/test_between.py::test_so_it_does_if_another_node_was_paused_throughout`
- **Found by:** an independent attempt to break the fix of [ASK6](ASK6.md), on real processes

**Cause.** It went by what it had last seen itself.

**Fix.** After a gap it goes on from the timeline's last record.

**Left.** That may be 15 s old, so a mitigation that came and went since counts as loss until the node is back.
