# WIRE6: A prober with one working leaf misses a far ToR's loss that takes the copies

- **State:** open
- **Kind:** late or missed
- **Test:** expected to fail: `tests/lab/sim/test_fabric_files.py::test_a_far_tor_is_named_while_its_prober_has_only_one_leaf`
- **Known issue:** While a prober in a rack has only one working leaf, what a far ToR drops towards its hosts with the copies may get no alert; that ToR reads `partial`.

**How it showed.** On `probers-in-racks.yaml`, `leaf2-2` was switched off as `tor4-1` began to drop 1% towards its hosts, with their copies. Nothing was paged in 11 s.

**Cause.** That rack's prober then reaches it by one plane, so every loss lies on one uplink, and the leaf there cannot be ruled out.

**What a fix needs.** Probes to that rack from a prober that has the other plane; or loopbacks that clear the link on the way down, as they do for replies.
