# BRS1: `verify` passes a prober's ToR that drops 30% to each of its servers

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/repair/test_verdicts.py::test_a_switch_whose_servers_get_no_probes_passes_only_while_it_is_healthy`

**How it showed.** An independent attempt to break the fixes of SAFE1 to SAFE8 found it, on real processes. The ToR had a `last_hop_loss` notice, and the answer had no word of the ports.

**Cause.** Only the racks' NICs get legs, and nothing told of the others.

**Fix.** Such a switch, or a host with a port on one, passes only while the switch is healthy, which tests those ports together. The answer names what got no leg.

**Cost.** It does not pass while that switch is in maintenance.
