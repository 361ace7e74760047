# ASK14: A chip's alert counts, lists and pages all of its ToR's servers

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/test_several_links.py::test_a_chips_alert_counts_only_the_servers_on_it`

**How it showed.** An independent record of clients' requests, on real processes. The chip had 5 of 12 servers and no uplink. The page went to the other seven's team too.

**Cause.** The localizer and the API took any part without a peer for the whole switch.

**Fix.** A chip stands for its links, as it did in `drain-check`. One with an uplink still affects all below its switch. So does any chip of a switch with servers above the racks, whose ports' chips are not kept. `tests/repair/test_servers_ports.py` has the API's half.
