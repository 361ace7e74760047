# WIRE2: The death of a switch that is one prober's only way in is not paged

- **State:** partly fixed
- **Kind:** late or missed
- **Test:** `tests/lab/sim/test_fabric_files.py::test_the_death_of_a_probers_only_switch_is_paged`, `tests/lab/sim/test_same_packets.py::test_a_probers_only_switch_dead_or_off_and_that_probers_link_cut`; expected to fail: `tests/lab/sim/test_fabric_files.py::test_what_a_probers_only_switch_eats_on_the_way_in_is_paged`
- **Known issue:** If a switch is one prober's only way in and no other prober links to it, what it drops from that prober with its copies is not paged, unless that is everything. It reads `partial`, and for all but quiet loss the prober gets a `prober_loss` notice.

**How it showed.** On `two-probers-each-under-own-leaf.yaml`, `svc1` died. Its prober got the notice "no reply reaches it", the other took its racks, and `svc1` read `unobserved`.
With 0.1% eaten on the way in, `svc2` read `partial` and there was no notice in 13 s.

**Cause.** As in [I20](I20.md), the prober's own NIC or cable would leave the same packets. No other prober's loopbacks visit that switch, since they keep to what lies below their own.

**Fix.** A prober that no reply reaches reports the IDs of a few marked probes. If its only switch has stopped copying too, and another prober works, both deciders page
(`localizer/inference/own_switches.py`), in about 4 s. The page lists three causes that bring the same bytes: dead, switched off, or that prober's link. So a cut cable of such a prober now pages too.

**What is left.** Partial loss there gets only the notice. Loopbacks from the other probers, up to that switch and back, would tell it from its prober.
