# W10: `verify` cannot fail loss under 0.1% in its usual time

- **State:** fixed
- **Kind:** late or missed
- **Test:** `tests/repair/test_simulated.py::test_twice_the_loss_that_it_allows_fails_a_link_in_the_usual_time`

**How it showed.** A review of the documents against the promises found it. A link that loses 0.05%, twice what is allowed, was `unknown`.

**Cause.** What a stream lost before it slowed down never counted towards a failure, though its probes counted as sent.

**Fix.** Those losses count once the loss goes on at half the rate or more, which a policer's does not.

**Too few probes.** When the draws moved, two of the test's four links were `unknown`, one with 21 losses where 29 were expected. By Poisson's tail that befalls one link in seven. Links now get half as many again, in the same time.

**Cost.** 9,600 probes a second on a link, where it was 6,400.
