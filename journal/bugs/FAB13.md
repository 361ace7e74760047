# FAB13: A spine that loses 0.3% of full-size packets gets only a warning, with too low a rate

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/test_full_size_packets.py::test_loss_of_only_full_size_packets_is_paged_in_time`

**How it showed.** On real processes the rate was 9 to 38 times too low.

**Cause and fix.** Those of [FAB10](FAB10.md): the rate counted loopbacks that were too small to be lost.
