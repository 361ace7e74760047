# N967: Without IP-in-IP, a sound link is paged for a dead spine beside it

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/test_unplaced_loss.py::test_a_dead_spine_that_comes_back_as_a_black_hole_is_not_cleared_without_ip_in_ip`
- **Found by:** the tests, once the draws had changed

**Cause.** Loopbacks die on all of a top switch's links there. Three had come to read as shut and one not yet, so that one was given the routed probes that the dead spine took, and read as dead.

**Fix.** Loopbacks prove nothing of a link that stopped passing them no later than two or more others of its side, if all those read as shut.
