# CORE1: A ToR that dies during a restart, just after all switches stopped ending IP-in-IP, is not paged

- **State:** open
- **Kind:** late or missed
- **Test:** `tests/lab/sim/test_stops.py::test_without_ip_in_ip_a_tor_that_dies_while_the_localizer_restarts_is_paged`
- **Known issue:** Where no switch ends IP-in-IP, a ToR that dies while the only localizer restarts is paged only about 7 s after probing resumes, and not if it is back by then.

**How it showed.** The test was written for [the decider by experiments](../experiments.md), which passed it. IP-in-IP stops at 0 s, the localizer is killed at 3 s, and the ToR dies at 3.5 s.
It has no page after 10.5 s.

**Cause.** The page is late, and not lost. Copies come again at 7.3 s, and the test's ToR is back at 11 s. Without loopbacks a ToR must be silent for 6 s, since stalled hosts may answer for so long.
If it stays dead it is paged at 13.8 s, with both causes listed. With all events 3 s later it is missed just the same, so the guess that a fact had not yet been stored was wrong.

**Not tried.** A shorter wait after a restart. Nothing was probed in the gap, so it would page a stalled rack whose mirror had stopped.
