# L12: Flapping 50% loss is called a black hole

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/test_simulation.py::test_a_flapping_fault_is_one_alert[fault1]`

**How it showed.** This older test began to fail with the other changes for [the audit](../crowded-audit.md).

**Cause.** `flows.is_black_hole` set its bar by the latest estimate of the loss, which is far too low if it takes in the fault's
pauses.

**Fix.** The bar is set by the loudest estimate. (Commit 0749afe.)
