# N526: A ToR's dead uplink is never alerted if the leaf at its far end has no IP-in-IP

- **State:** fixed
- **Kind:** late or missed
- **Test:** `tests/lab/sim/test_no_ip_in_ip.py::test_a_tor_that_drops_all_on_its_uplink_to_a_leaf_without_it_is_alerted`
- **Found by:** a tester of the core

**How it showed.** Half of the rack's replies died, and no alert came in 20 s.

**Cause.** The fix of [N354](N354.md) acted only where the ToR had no IP-in-IP. A loopback needs it at both ends of a link.

**Fix.** It acts where either end has none. The tester's case then paged after 2.9 s in the simulator, where it never had.
