# W11: An alert lists only probes that the ToR's policer dropped

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/localizer/alerts/test_what_is_said.py::test_loopbacks_that_a_policer_may_have_taken_are_not_listed_while_there_are_other_probes`

**How it showed.** In `loud:400001` all the probes listed had been dropped by a policer of IP-in-IP, before the fault began.

**Cause.** `proof._surest` did not ask whether a known policer could have taken a loopback.

**Fix.** Such loopbacks are listed only for want of other probes. That seed now passes every check. It was thought, by reading, that a proof could
still rest on such drops; no case of it has been found, but for [W16](W16.md).
