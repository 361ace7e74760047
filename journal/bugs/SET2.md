# SET2: On EOS, a family that was taken off the probers stayed mirrored

- **State:** fixed
- **Kind:** harm to a switch
- **Test:** `tests/cli/test_platforms.py::test_a_family_that_is_no_longer_probed_must_be_undone_on_eos`
- **Found by:** a test with outside inputs

**How it showed.** With IPv6 taken off the probers, neither the set-up nor the undo mentioned `hopsight6`. The switch went on copying the marked packets of whoever got that address next.

**Cause.** Both looped over only the families that the probers have now.

**Fix.** The undo covers every family, and the set-up asks for the undo first, as on SONiC. Removing the leftovers within the set-up would lose the marks' first traffic classes, if the remarks that hold them are in the ACL that goes.
The same mistake left SONiC's empty IPv6 tables behind when the undo was printed without `--running`.
