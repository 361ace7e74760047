# REG1: Heavy loss on the way to stalled hosts gets no alert

- **State:** open
- **Kind:** late or missed
- **Test:** `tests/lab/sim/test_stalled_hosts.py::test_heavy_loss_on_the_way_to_stalled_hosts_is_given_its_rate`

**How it showed.** This test passed at `fd35bc44` and `093fb3be`, and fails from `a11c7abe`.

**Cause.** Not traced. It passes with [shadows](../shadows.md) off and `00929f1a` reverted; those were not tried apart.

**Fix.** None yet. Mend the cause, or undo it.
