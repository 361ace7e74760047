# LOUD7: A ToR that drops all large packets on their way up is not paged if it also polices IP-in-IP

- **State:** fixed
- **Kind:** late or missed
- **Test:** `tests/lab/sim/test_heavy_loss.py::test_a_tor_that_drops_all_large_packets_is_paged_though_it_polices_loopbacks`
- **Found by:** a sweep of simulated campaigns

**How it showed.** `production/large-fleet:63300100` got no page.

**Cause.** There were three. In a large fleet the suspect's own probes took all the room at its policer, so its links got no small test probes, read as blocked, and voided every loss.
The policer stayed a rival, though small loopbacks were spared. And such losses must last 1.5 s, while the count began again every 2 s and its latest losses were weighed late.

**Fix.** A likely page leaves room for the tests of its own links. A policer is ruled out if hardly a run is cut and other loopbacks are spared. A count that lacks only time goes on for up to 5 s.
