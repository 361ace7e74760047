# CLI2: `verify` passes a switch in maintenance that drops east-west packets on one link

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/repair/test_verdicts.py::test_a_switch_does_not_pass_while_probes_go_round_loss_that_maintenance_keeps_unalerted`

**How it showed.** An independent record of clients' requests found it, on real processes. The leaf dropped 5%, and was listed as losing probes. Its east-west leg lost 0 of 64,640.

**Cause.** Probes that are not pinned to a link go round every proved fault. Only an open alert was held against a pass, and maintenance bars one.

**Fix.** A fault that waits for maintenance to end, at the switch or at a neighbour, is held against it too. Sending the leg over such a link was not tried: all verifications share one round, so it would spoil the others' controls.
