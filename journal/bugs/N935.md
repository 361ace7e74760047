# N935: A gap of about 2 s still gives a flapping fault an all-clear

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/test_failures.py::test_a_fault_is_not_cleared_for_a_spell_that_fell_in_a_gap_of_two_seconds`, `tests/lab/sim/test_failures.py::test_an_all_clear_after_so_short_a_gap_is_still_in_time`
- **Found by:** a tester of the core

**How it showed.** ToRs lost 2% for 1 s in every 22. Two stores, or the only analyzer, were paused for about 2 s, over one spell. The alerts resolved, the ToRs read `healthy`, and they paged anew 12 s later.

**Cause.** [N538](N538.md) counted a gap only if no probe was counted at the fault's place for over 3 s. A lower bar would not do: the count trickles on into a gap, as late news comes, and where few probes fit it has pauses that are no gap.

**Fix.** It is also a gap if no prober has told of any probe of the baseline for over 1.25 s. Once a spell has a gap, all time that is not counted as clean goes towards its deadline. The first test fails without the fix.

**Cost.** An all-clear after such a gap can be up to 20 s later, as after a longer one. With no such gap it comes when it did.

**Rerun on real processes.** The paused analyzer's case comes right. The paused stores' does not, though it does in the simulator: see [N937](N937.md).

**Limit.** Reports come each half second, so a gap of under about 1.75 s may not be counted. One prober's gap, while others go on, counts only from 3 s: see [N937](N937.md).
