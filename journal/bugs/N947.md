# N947: Outages that eat their copies on a ToR's way to its hosts are not alerted

- **State:** open
- **Kind:** late or missed
- **Test:** `tests/lab/sim/test_last_hop_outages.py::test_it_is_paged`
- **Found by:** the sweep of [the exit rules](../exit-rules.md)
- **Known issue:** A ToR that drops everything for its hosts, with its copies, in outages of 5 ms or more may get no alert, since hosts and a mirror that fail together look much the same. It was 2 of 3,417 simulated faults.

**Cause.** [N938](N938.md)'s fix asks for witnesses that the mirror worked: lost loopbacks, or copies within 2 ms on both sides. No loopback takes that way, and a longer outage leaves no such copy.
