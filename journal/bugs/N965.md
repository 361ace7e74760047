# N965: Heavy loss on the way to stalled hosts is given a fifth of its rate

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/test_stalled_hosts.py::test_heavy_loss_on_the_way_to_stalled_hosts_is_given_its_rate`
- **Found by:** a sweep of new seeds

**How it showed.** In `production:7800025`, as at `5743450`: 13% for 69%. Cut down, three runs gave 27%, 25% and 8.5%, and a fourth no alert in 9 s.

**Cause.** With ERSPAN I and no prompt reply, only a long run shows which of its probes were lost. Every probe that gets through is counted, whatever its run.

**Fix.** Where several long runs to slow hosts each lost over a quarter, and twice the estimate, the alert gives their share.
