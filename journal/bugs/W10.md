# W10: `verify` cannot fail loss under 0.1% in its usual time

- **State:** fixed
- **Kind:** late or missed
- **Test:** `tests/api/repair/test_simulated.py::test_twice_the_loss_that_it_allows_fails_a_link_in_the_usual_time`

**How it showed.** A review of the documents against the promises found it. A link that loses 0.05%, twice what is allowed, was `unknown`.

**Cause.** What a stream lost before it slowed down never counted towards a failure, though its probes counted as sent.

**Fix.** Those losses count once the loss goes on at half the rate or more, which a policer's does not.

**Cost.** None measured.
