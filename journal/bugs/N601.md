# N601: A spine that loses in short outages reads healthy on lucky marked probes

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/localizer/test_healthy.py::test_marked_probes_do_not_bound_loss_that_comes_as_outages_as_if_it_were_random`
- **Found by:** a sweep of new seeds

**How it showed.** In `production:6400041` at 1d6fff3, `spine-1-0` lost 0.1% east-west in outages of 0.05 ms, was not alerted, and read healthy in two readings.

**Cause.** Of 70,000 marked runs it lost 32, and then 24, which is under the half of the promised loss at which the test turns. But one outage takes up to eight runs.
So there were about 20 chances and not 70, and to lose so few is not rare. [N403](N403.md) mended this only where unmarked probes dispute the marked ones.

**Fix.** The harmless loss that the test allows is random, and takes no run whole. A run that is lost whole is now set against background alone, and counts 2.4 times as much.
Outages then pass only if they were seen to take about 0.02% or less. A run that its host may have dropped counts as before. The test fails without the fix.

**Cost.** A sound switch stays `partial` a little more often after a policer or a link that is being shut has taken whole runs there.
