# N331: A switch is not yet faulty at one api node when a reader already has its alert

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/status/test_coverage_at_once.py::test_a_switch_is_faulty_at_a_node_that_has_just_woken_once_a_reader_has_its_alert`
- **Found by:** the check of the promises from outside

**How it showed.** In the audit's run `singles`, once its rule for P26 no longer allowed 3 s of grace: both nodes left a switch out, just after the stores' leader was killed.
The test shows it at a node that was paused for 0.2 s.

**Cause.** `/coverage` answered from memory, and said `stale` only after some seconds without the ledger.

**Fix and cost.** As for [N330](N330.md). The test failed before.
