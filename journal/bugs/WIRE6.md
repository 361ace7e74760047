# WIRE6: A prober with one working leaf misses a far ToR's loss that takes the copies

- **State:** fixed
- **Kind:** late or missed
- **Test:** `tests/lab/sim/test_fabric_files.py::test_a_far_tor_is_named_while_its_prober_has_only_one_leaf`

**How it showed.** On `probers-in-racks.yaml`, `leaf2-2` was switched off as `tor4-1` began to drop 1% towards its hosts, with their copies. Nothing was paged in 11 s.

**Cause.** That rack's prober then reaches it by one plane, so every loss lies on one uplink, and the leaf there cannot be ruled out.

**Fix.** Loopbacks that come down the same link, and are spared, clear that link and the leaf, as they already did for replies (`last_uplink.spares_loopbacks`). It is now paged in 1.0 s.
In the same state the link's own loss was still put on the link, and the leaf's on the leaf; and hosts that lost 5% under a mirror that lost 30% got no page. One run each.
The same test names a black hole at any switch that has one uplink, as each spine has below a prober's ToR.
