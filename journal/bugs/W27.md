# W27: The checker forbade `down` for a black hole that takes everything

- **State:** fixed
- **Kind:** other
- **Test:** `tests/lab/checks/test_checks.py::test_a_switch_may_be_called_down_only_if_it_passes_and_copies_nothing`

**How it showed.** In `loud:400002` a black hole for every flow, which ate its copies on a ToR's way in, was called `down` and failed. 100% loss of
the same packets passed.

**Fix.** `down` is allowed for such a black hole in just the cases in which it is for loss. For both, it is no longer allowed if the fault
spares a class that is probed, or goes with a frame's length.

**Reviewed.** As strict: a black hole for every flow drops the same packets as 100% loss, and `down` is refused in more cases than before.
