# N421: An open alert moves to a link whose far end is in maintenance

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/test_side_by_side.py::test_an_open_alert_does_not_move_to_a_link_whose_far_end_is_in_maintenance`
- **Found by:** a tester's lead, followed in the simulator

**How it showed.** A ToR's alert was open. Its leaf was put in maintenance, and then lost 5% on its link to that ToR. The ToR's alert was updated to name that link, and its own fault was forgotten.

**Cause.** Maintenance held back only a new alert and a rise to critical.

**Fix.** A switch with a proved fault leaves such a link to its far end, whose alert waits for the end of the work. The test failed without the fix.
