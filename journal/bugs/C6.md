# C6: A ToR that drops 5% is "measured to be under 0.15%"

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/api/test_terminal.py::test_a_switch_that_may_be_losing_probes_is_not_said_to_be_measured_under_its_floor`

**How it showed.** On a real cluster, in 8 of 8 readings of a ToR with `last_hop_loss`. The API and the web page had the same
figure.

**Cause.** A switch's floor is the least loss that its probes could have shown, whatever was lost. `Picture.switch` gave it out as
a measured bound.

**Fix.** No floor is given for a switch that may be losing probes. (Commit 2c67940.)
