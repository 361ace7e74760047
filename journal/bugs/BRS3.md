# BRS3: A ToR without IP-in-IP is paged for what its last leaf drops in maintenance

- **State:** open
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/test_held_for_maintenance.py::test_nor_is_one_without_ip_in_ip_whose_other_uplink_is_shut`

**How it showed.** An independent attempt to break [COR2](COR2.md)'s fix shut one uplink of such a ToR, and gave the other's leaf 2% loss in its maintenance. The ToR was paged in 2 runs of 2.

**Cause.** Without IP-in-IP every link of a ToR looks shut to loopbacks, so `far_ends_in_use` takes them all to be in use. It should ask where routed probes go.

**Fix.** None tried.
