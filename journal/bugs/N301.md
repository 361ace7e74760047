# N301: A dead switch is never alerted once the topology has changed

- **State:** fixed
- **Kind:** late or missed
- **Test:** `tests/localizer/test_new_topology.py::test_a_dead_switch_can_still_be_named_and_one_that_was_never_heard_cannot`
- **Found by:** a tester of the core

**How it showed.** On real processes, 3 switches of 3 that died during maintenance were not alerted when it ended, if any label of the topology had
changed meanwhile. They read `mirror_silent`.

**Cause.** A switch is named only if its mirror worked for as long as it passed probes. Localizers hand that on by number, so one with another
topology could not read it.

**Fix.** A view also lists such switches by name and address: those that are silent, and all of them while a change is due, which covers a switch that
dies during the change ([O2](O2.md)). The tester's case now pages all three within 3 s. The test fails without the fix.

**Cost.** A field more in the view. During a change it holds every switch's name.
