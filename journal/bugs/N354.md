# N354: A ToR without IP-in-IP that drops everything on one uplink is never alerted

- **State:** open
- **Kind:** late or missed
- **Test:** `tests/lab/sim/test_no_ip_in_ip.py::test_a_tor_without_it_that_drops_all_on_one_uplink_is_alerted`
- **Found by:** a tester of the localizer's fixes
- **Known issue:** A ToR that ends no IP-in-IP and drops everything on one of its uplinks is not alerted. It reads `partial`, as if its hosts did not answer.

**How it showed.** On real processes there was no alert in 22 s and in 27 s. In the simulator 3% and 30% on that link are alerted, and 100% is not, on `d24d86c` too.

**Cause.** Not established. The trial waits for `rival`. All uplinks of such a ToR read as shut, so no loopback can be the control, and whole runs of lost replies look like a host's.

**No fix was tried.**
