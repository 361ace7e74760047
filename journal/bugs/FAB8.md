# FAB8: A link from a leaf to a ToR that drops every full-size packet is paged late

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/test_full_size_packets.py::test_loss_of_only_full_size_packets_just_above_a_tor_is_paged_in_time`

**How it showed.** On real processes, a link with an MTU of 1,496 was paged only after 21 to 23 s.

**Cause.** As in [FAB10](FAB10.md): loopbacks are too small there by then, and passed.

**Fix.** One uplink of a ToR may be supposed to take only full-size probes to hosts, if the others pass them (`inference/full_size.py`). In the simulator it is paged after 1 to 2 s.
The same comparison keeps a leaf's loss of such probes from being put on its ToRs.
