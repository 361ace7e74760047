# BRK6: A correction of the fleet's clocks ends a maintenance at the api node's next restart

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/ledger/test_countdown.py::test_a_correction_of_the_whole_fleets_clocks_does_not_end_it_at_the_next_restart`
- **Found by:** an independent attempt to break the fix of [RUN1](RUN1.md), on real processes

**Cause.** With that fix each new process went by the wall clock once, though its own machine's count was exact.

**Fix.** A note says for which maintenance that has been done, so it is done once for each boot.
