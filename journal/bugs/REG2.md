# REG2: Quiet loss of replies that come seconds late gets only a late warning

- **State:** open
- **Kind:** late or missed
- **Test:** `tests/lab/sim/test_stalled_hosts.py::test_the_fault_is_found[replies come seconds late]`

**How it showed.** This test passed at `fd35bc44`, and fails from `093fb3be`.

**Cause.** Not traced; the draws may only have moved. It also fails with shadows off, with `weigh_as_rivals_link` off, and with `00929f1a` reverted.

**Fix.** None yet.
