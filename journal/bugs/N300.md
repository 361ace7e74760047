# N300: A change of topology gives the all-clear for a bad link that is shut

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/localizer/test_new_topology.py::test_an_open_alert_is_followed_at_the_same_part`
- **Found by:** a tester of the core, and a tester of the operator's tools

**How it showed.** On real processes, 4 runs of 4: a bad link was alerted and then shut, one label in the topology changed, and 30 s later the alert
was resolved and both ends read healthy. Likewise for the port of a host that was off.

**Cause.** An alert's signature holds numbers. Under another topology it was dropped and the whole switch followed, whose other ports then earned the
all-clear.

**Fix.** `Events.read_signature` finds the part again by the alert's `peer`, `interface` and `chip`, and keeps its class, size and direction. The
whole switch is followed only if the part has left the topology, or the alert does not name it. The tester's case now keeps both alerts open. The test
needs the new method, so it was the real run that showed the difference.
