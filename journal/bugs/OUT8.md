# OUT8: When every localizer restarts, notices are resolved for a few seconds

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/repair/test_warnings.py::test_a_warning_is_not_resolved_while_localizers_that_have_restarted_still_have_too_few_probes`

**How it showed.** After all three analyzers were killed, three `link_shut` warnings and one `hosts_off` were resolved at Alertmanager, and came again 3 to 5 s later. The same followed a pause of 16 s, before [OUT7](OUT7.md)'s fix.

**Cause.** The first views are not blind, but have no notices yet.

**Fix.** A warning is resolved only after its notice has been missing for 12 s in a row, with its switch in sight. That needs no gap to be seen, and a quick handover shows none.
An open alert no longer hides that a switch is unprobed. The cost is that every warning ends 12 s later.

**Not done.** To hold every notice of a switch with `too_few_probes` would keep ended ones for an hour in a fleet that is short of probes.
The first test asked for just that. It was replaced by one that runs the notifier through a restart, and fails on the old code.
