# N968: A sound ToR is paged as its leaf begins to end IP-in-IP again

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/test_unplaced_loss.py::test_a_tor_is_not_named_for_a_black_hole_of_a_leaf_without_ip_in_ip`
- **Found by:** the tests, once the draws had changed

**Cause.** Loopbacks that passed after the leaf's black hole had ended cleared the leaf of the replies that it had taken before.

**Fix.** A loss whose next hop no copy shows counts only if it came after each link of that side last stopped loopbacks.
