# I2: Replies that the only live prober drops page for sound top switches

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/test_ordinary_fabrics.py::test_replies_that_the_only_prober_drops_are_put_on_no_switch`

**How it showed.** In 4 of 4 simulated runs, at 0.2% and 1%.

**Cause.** `proof._is_located` took the prober's losses for the switch's own, where their last copy was late.

**Fix.** A prober's own losses that lack their last copy do not name the switch above it. None was named in 12 runs, 8 of them on
new seeds. [L1](L1.md) is a like case that this did not cure. (Commit 0212519.)

**Attempts that failed.** Three earlier forms of the fix still named one in 1 of 2, 3 of 12 and 2 of 12 runs.
