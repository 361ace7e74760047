# OUT8: When every localizer restarts, notices are resolved for a few seconds

- **State:** open
- **Kind:** wrong answer
- **Test:** `tests/api/repair/test_warnings.py::test_nor_while_localizers_that_have_restarted_still_have_too_few_probes`

**How it showed.** After all three analyzers were killed, three `link_shut` warnings and one `hosts_off` were resolved at Alertmanager, and came again 3 to 5 s later. The same followed a pause of 16 s, before [OUT7](OUT7.md)'s fix.

**Cause.** The first views are not blind, but have no notices yet.

**Not done.** To hold every notice of a switch with `too_few_probes` would keep ended ones for an hour in a fleet that is short of probes. The notifier should rather resolve none for some 10 s after a gap.
