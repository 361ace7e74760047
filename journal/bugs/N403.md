# N403: A ToR that loses in bursts reads healthy on lucky marked probes, against its unmarked ones

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/localizer/test_healthy.py::test_marked_probes_that_lose_several_do_not_just_overrule_unmarked_ones`
- **Found by:** a sweep of new seeds

**How it showed.** In `production:4500031`, `tor-0-5` lost 0.1% in bursts of 0.05 ms, was not alerted behind its policed mirror, and read healthy in one reading.

**Cause.** Either kind of probe may clear a test. The unmarked ones gave odds of +10 for the promised loss. The marked ones met four bursts where 16 losses were due, and gave -8.5.
Probes that are sent together meet a burst together, so that is less rare than the test supposes.

**Fix.** Where unmarked probes speak for the loss, marked ones must keep two thirds of the odds that they would have had with no loss, or earn twice the usual odds.
The test fails without the fix.

**Cost.** A sound switch beside a fault that is not yet proved reads `partial` a little more often. What is probed does not change.
