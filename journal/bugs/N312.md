# N312: A prober whose links to the fabric are cut keeps its racks

- **State:** fixed
- **Kind:** late or missed
- **Test:** `tests/lab/sim/test_partial_cuts.py::test_the_racks_of_a_prober_that_is_cut_off_in_part_are_alerted_in_time`
- **Found by:** a tester of the core

**How it showed.** On real processes, twice: 10 of 26 switches were unobserved, even 1% loss there was never alerted, and nothing named the prober.

**Cause.** Racks were shared among the probers that reach each other, whether or not any reply reached them.

**Fix.** After three rounds with no reply it stands down, as one that keeps being paused does, and gets a `prober_loss` notice. It goes on sending
loopbacks, and takes its racks back when one returns. If no prober gets replies, none stands down. The test fails without the fix.
`status` names it too.
