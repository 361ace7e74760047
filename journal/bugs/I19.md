# I19: The only prober's own loss gets no notice

- **State:** fixed
- **Kind:** late or missed
- **Test:** `tests/lab/sim/test_what_is_told.py::test_the_only_probers_own_loss_gets_its_notice`

**How it showed.** With one prober that lost 0.2%, either way, the switches read `partial` and nothing said why.

**Cause.** The notice needed a proof, or other probers to compare with. A lone prober's proof waits for ever on one rival: that all the borders
lose alike on their links to it.

**Fix.** After 3 s in that state, with losses by way of several borders and no fault known in any, it gets `prober_loss`. The text says no more
than was seen.
