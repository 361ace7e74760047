# CORE1: A ToR that dies during a restart, just after all switches stopped ending IP-in-IP, is not paged

- **State:** open
- **Kind:** late or missed
- **Test:** `tests/lab/sim/test_stops.py::test_without_ip_in_ip_a_tor_that_dies_while_the_localizer_restarts_is_paged`
- **Known issue:** If every switch has just stopped ending IP-in-IP, and a ToR dies while the only localizer restarts, the ToR may not be paged.

**How it showed.** The test was written for [the decider by experiments](../experiments.md), which passed it. IP-in-IP stops at 0 s, the localizer is killed at 3 s, and the ToR dies at 3.5 s.
It has no page after 10.5 s. With the last two events 3 s later, it is paged in time.

**Cause.** Not traced. By reading, `Fact.forwarded` has not yet been stored.
