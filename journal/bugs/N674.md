# N674: A mended ToR's alert stays open for over 60 s while its host ports are congested

- **State:** fixed
- **Kind:** other
- **Test:** `tests/localizer/test_all_clear.py::test_a_full_queue_does_not_end_the_clean_spell_of_a_fault_that_is_mended`
- **Found by:** a tester of the core, on real processes

**How it showed.** ToRs lost 0.5% for 6 s, and then had full queues that dropped 1 to 3%. One alert in each of three runs took over 60 s to resolve.

**Cause,** traced in the simulator. The queue takes just one probe of some runs. The weighing gives those to the old fault, at 0.03% to 0.1%, and that ends its clean spell.

**An attempt that was dropped.** Such losses were not to end the spell where the queue alone explains them better, and they are far below the proved rate. But a fault that has eased to 0.1% beside
the same queue is weighed just so ([N675](N675.md)), and would have got a false all-clear more often.

**Fix.** Such losses now count as a gap in the clean spell, which puts off the all-clear only until 50 s after the last sure loss: see [B-V5](B-V5.md).
A fault that has only eased is still held open by its lone losses in long runs ([N675](N675.md)), and where no run is long nothing has changed.
