# WIRE2: The death of a switch that is one prober's only way in is not paged

- **State:** open
- **Kind:** late or missed
- **Test:** expected to fail: `tests/lab/sim/test_fabric_files.py::test_the_death_of_a_probers_only_switch_is_paged`
- **Known issue:** If a switch is one prober's only way in and no other prober links to it, its death is not paged, nor what it drops from that prober with its copies. It reads `unobserved` or `partial`, and for all but quiet loss the prober gets a `prober_loss` notice.

**How it showed.** On `two-probers-each-under-own-leaf.yaml`, `svc1` died. Its prober got the notice "no reply reaches it", the other took its racks, and `svc1` read `unobserved`.
With 0.1% eaten on the way in, `svc2` read `partial` and there was no notice in 13 s.

**Cause.** As in [I20](I20.md), the prober's own NIC or cable would leave the same packets. No other prober's loopbacks visit that switch, since they keep to what lies below their own.

**What a fix needs.** A page that names both causes; or loopbacks from the other probers that go up to that switch and back.
