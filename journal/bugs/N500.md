# N500: The drill takes two congested ToRs for the two ends of one link

- **State:** fixed
- **Kind:** other
- **Test:** `tests/lab/checks/test_checks.py::test_each_switch_of_one_event_may_fire`
- **Found by:** the acceptance drill `congestion`

**How it showed.** One event floods `tor-2-[35]`. Each ToR rightly got its warning, and `link_alerted_once` called the second a repeat of the first.
The acceptance judge had no such complaint.

**Cause.** The check took all the switches of an event for each other's far ends.

**Fix.** Only an event's `peer` is the far end of its switches, and they of it. For a fault on a link the rule is as it was. The test fails without
the fix.
