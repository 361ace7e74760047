# N675: A quiet fault gets an all-clear while its switch's queues are full

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/localizer/test_all_clear.py::test_a_fault_that_has_only_eased_is_not_over_while_its_switchs_queues_are_full`
- **Found by:** a control for [N674](N674.md), on hand-built evidence

**How it showed.** A ToR's loss eased from 0.5% to 0.1% as its queues began to drop 2%, and its fault was held to be over. In the simulator a steady 0.1% beside such queues had a clean spell of 32 s.

**Cause.** A queue is supposed to drop 10% or 30%, whichever fits each run better. So the weighing gives it the fault's losses too.

**Fix.** A full queue seldom takes only one probe of a long run. Eight such losses at the fault's place, and more than a warning's loss, now end its clean spell (`Trials._has_lone_losses`).

**Cost.** A queue that drops only a tenth of what meets it, and delays nothing, may hold a mended fault's alert open.

**An attempt that failed.** Counting them in the trial's own weighing. In the simulator that never ended a spell.

**In the simulator,** with the fix, the longest clean spell of that steady fault was about 10 s. A mended ToR beside it had its spell ended more often than before, so [N674](N674.md) may have got worse.
It has not been run on real processes.
