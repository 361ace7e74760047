# LEAK4: On EOS, the guard on a port or subinterface can hide the operator's ACL on the other

- **State:** fixed
- **Kind:** leak
- **Test:** `tests/cli/test_switches.py::test_on_eos_no_acl_of_ours_can_hide_that_of_a_parent_or_subinterface`

**How it showed.** An independent reading of `mirror-config`. Its guard, which ends in `permit ip any any`, went on a port whose subinterface had the operator's ACL, and the other way round. No switch was at hand to show the effect.

**Cause.** Each interface was judged alone. Which of the two ACLs a platform applies could not be learnt from the manuals at hand.

**Fix.** No guard goes beside such an ACL. Decapsulation is left out, with the reason, until each of them that forwards has an ACL of the operator's that begins with the guard.
