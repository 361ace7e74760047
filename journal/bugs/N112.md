# N112: A ToR whose mirror and IP-in-IP stop together is paged above stalled hosts

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/test_look_alikes.py::test_a_tor_that_still_forwards_is_not_paged`

**How it showed.** As when a ToR's processor hangs and its chip goes on forwarding. With stalled hosts below it, it was paged as `down` in 0.6 s. So it was if all
that began while the analyzers restarted ([O2](O2.md)). And one that stopped ending IP-in-IP as its hosts began to take 3 to 8 s was paged as a black hole ([M4](M4.md)).

**Cause.** Its links read as dead, and nothing asked whether late replies still came through it, or there had been no time for the first of them.

**Fix.** A ToR whose copies stopped with its links is not named until no late reply has come for 1.5 s (`proof._may_still_forward`). A localizer that has never heard
a ToR waits 5 s for them, and so does the rule for M4.

**Cost.** A ToR that dies above slow hosts is paged after 1.7 s, and one that dies in a gap about 5 s after the localizer is back. The faults of M4 take 6.6 s, not 1.9.
