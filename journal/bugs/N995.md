# N995: Where copies of large packets are lost, a corrupting ToR reads healthy

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/localizer/test_healthy.py::test_marked_probes_that_leave_no_copies_do_not_overrule_unmarked_ones`
- **Found by:** a sweep of new seeds

**How it showed.** In `real-gear:8200006` a ToR corrupted 0.1% on the way to its hosts, with no egress copies to show it. It read healthy twice after its 10 s.

**Cause.** Its unmarked probes gave log odds of 20 for the promised loss, and its marked ones 12 against, which overruled them. The marked ones were large and left no copy at all.
So each that was lost might have been lost at a border, and a fault that was known there explained it.

**Fix.** Where large probes leave no copies, marked ones do not overrule unmarked ones at a ToR: the two must pass together. By the odds of those two readings it would be `partial`; the seed was not run again.
