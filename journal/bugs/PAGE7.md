# PAGE7: A notice or blindness that ends while Alertmanager restarts is never resolved at the pager

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/notify/test_long_absence.py::test_blindness_that_ended_meanwhile_is_resolved`; `tests/notify/test_long_absence.py::test_a_notice_that_ended_meanwhile_is_resolved`
- **Found by:** a reading of the code against P35 and P87

**Cause.** Only what the peer held was resolved. A peer that restarts holds nothing, though the pager's incident is still open. `SwitchFault` had a remedy, but only for alerts still in memory.

**Fix.** After each restart of the peer, a node that sees posts the end of `HopsightBlind`, `HopsightPaused` and `HopsightLostWrites`, unless they stand; and of each alert that it [reads back](PAGE6.md).
A notice's warning is resolved whether or not the peer holds it. A node that starts learns the open warnings from their labels in the ledger. Alertmanager passes on such an end only if its log has the start.
