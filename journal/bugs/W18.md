# W18: The rate of heavy bit errors goes to and fro

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/localizer/alerts/test_what_is_said.py::test_the_rate_of_bit_errors_is_that_of_large_packets_however_many_small_ones_were_sent`

**How it showed.** A leaf that lost 60% of full-sized packets was alerted at 57%, and updated to 3.5%.

**Cause.** The rate was a mean over whichever sizes the trial had last sent.

**Fix.** Where large probes are shown to lose more than the mean, the alert gives their rate.
