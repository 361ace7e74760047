# N507: An alert for corruption is resolved when its switch's mirror stops

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/test_alert_life.py::test_no_all_clear_is_given_for_corruption_that_only_a_stopped_mirrors_copies_showed`
- **Found by:** a tester of the core

**How it showed.** On real processes, 4 of 6 ToRs that changed packets on the way to their hosts, and mended the checksum, were called clean 30 s
after their mirrors stopped.

**Cause.** Such probes are answered, and only the ToR's egress copy shows the change. They were counted as clean without it.

**Fix.** Probes through a switch with such an alert count only while its own mirror is heard. The test fails without the fix.

**Cost.** That alert stays open until the mirror is back.
