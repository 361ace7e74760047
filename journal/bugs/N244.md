# N244: A ToR's rate takes in what its hosts drop

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/localizer/alerts/test_what_is_said.py::test_the_rate_leaves_out_the_losses_that_are_as_likely_the_hosts`
- **Found by:** a sweep of new seeds

**How it showed.** In `production:3700022` a ToR that eats 0.1% was paged for 0.404%, and the alert stayed so. This was part of [N4](N4.md).

**Cause.** Its hosts were dropping probes while its mirror missed copies. Sixteen such losses were shared out between the hosts and the fault, which had about seven of its own.

**Fix.** The rate that an alert gives leaves out the losses that may well be the hosts', but no more than half of it. The test failed without the fix.

**Cost.** Where those losses are the fault's after all, the rate is too low by up to half. Severity does not go by it.

**Attempt that failed.** To update an alert at a third of its rate, and probe harder when it seems too high. With 3,000 probes a second no
correction came in 10 s, and the seed's ToR got fewer.
