# DAT6: A restore brings back a pause or rule that was ended over 50 changes ago

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/ledger/test_controls.py::test_a_lift_and_a_resume_that_many_changes_have_followed_are_made_again_after_a_restore`
- **Found by:** a reading of the fix of [DAT5](DAT5.md)

**Cause.** A node remembered the standing rules and the last 50 changes. An older `lift` or `resume` is neither, so the backup's pause or exclusion stood.

**Fix.** It also keeps the last `resume`, and each place's last `lift`. Those that end something in the restored ledger are made again, by the same rules as other lost changes.
Inferring a lift from a rule that the node lacks was rejected: it would have no true signature, and after two restores could end a rule that nobody had lifted.

**Cost.** The node's file grows by an entry for each place that was ever lifted.
