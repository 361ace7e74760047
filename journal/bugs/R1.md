# R1: After a long spell without the ledger, the analyzers never catch up on their seals

- **State:** fixed
- **Kind:** crash or hang
- **Test:** `tests/analyzer/test_sealer_backlog.py::test_giving_up_the_dropped_batches_drops_no_others_and_holds_up_no_new_one`

**How it showed.** The fix for [A6](A6.md) brought this. All analyzers were cut off for 18 simulated minutes. Three minutes later
20,652 batches were open, and new ones waited up to 112 s.

**Cause.** Each dropped batch that was given up pushed a real seal out of the queue, which was given up in turn.

**Fix.** An analyzer gives up batches only as fast as it can seal them. Then none was open, and new ones waited under 3 s. (Commit
94813ec.)
