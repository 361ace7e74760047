# N972: A deep queue is paged as an outage two seconds after it drains

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/test_full_queues.py::test_a_queue_that_drops_most_of_a_run_is_not_taken_for_an_outage`

**Cause.** An outage is weighed against a very deep queue only where losses come fast. Their pace was measured up to the present, so it fell once they had stopped, and the question was no longer asked.

**Fix.** Where that switch's queue is known to fill, it is measured over the losses themselves. To do so everywhere kept a true outage from being paged.
