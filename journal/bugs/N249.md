# N249: A switch reads healthy though its link loses 20%, and no alert names that link

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/test_hidden_faults.py::test_a_fault_that_cannot_be_named_leaves_its_switch_not_healthy[far more is lost than a known fault explains]`
- **Found by:** that test, once other changes had altered its run

**How it showed.** A leaf has an alert for 0.1%, and then a ToR eats 20% of what comes from it. The ToR read healthy.

**Cause.** The link was proved from the leaf, and so explained the ToR's losses. But the leaf had two faults, so its alert went on naming the whole leaf.

**Fix.** The far end of a proved link is `partial` while the alert leaves that link out. The test failed without the fix. **Cost.** That end may be sound.
