# BRK4: One api node's wrong clock takes an open alert off the other's timeline

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/repair/test_clocks.py::test_a_node_does_not_go_on_from_one_whose_clock_is_ahead`
- **Found by:** an independent attempt to break the fix of [CLI7](CLI7.md), on real processes

**Cause.** With that fix, a node that started took the alert's start from the timeline, though that lay in its future.

**Fix.** It goes on from no record that is over 5 s ahead of its own clock.
