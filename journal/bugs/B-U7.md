# B-U7: Notices carry the present time

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/test_host_ports.py::test_a_notice_keeps_the_time_at_which_it_began_when_another_localizer_takes_over`, `tests/api/test_terminal.py`
- **Found by:** a trial as a new user

**Cause.** A notice had no time of its own, so the command line stamped it as it printed it.

**Fix.** A notice has `since`, which a new localizer takes over from the last view.
