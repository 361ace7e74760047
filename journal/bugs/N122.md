# N122: A ToR that eats everything for its hosts is taken for a rack that is off

- **State:** open
- **Kind:** late or missed
- **Test:** `tests/lab/sim/test_simulation.py::test_a_tor_that_eats_everything_for_its_hosts_is_told_from_a_dead_rack_with_no_mirror`
- **Known issue:** A ToR that drops all that is bound for its hosts, before copying it, is not alerted while it still passes loopbacks; it looks like a rack that is off.

**Cause**, by reading. No host of the rack shows a sign of life, so its probes are `SILENT_HOST` and are evidence against no switch, and
loopbacks never reach the host ports.

**No fix was tried.** In the lab a ToR copies the probes for a host that is off as they enter, and these it does not, so the two could be told apart
there. But a switch that drops for a down port before it copies gives the same packets for a rack that is off, and would be paged.
