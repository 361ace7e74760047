# OUT10: An alert stays mitigated for 19 s after its link is up, if its rack is excluded

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/repair/test_gaps.py::test_an_alert_is_not_mitigated_while_no_probe_could_show_that_its_link_is_up_again`

**How it showed.** On real processes a lossy uplink was shut, and its alert read `mitigated`. Its rack was then excluded from probing, and the link brought up. The alert read `mitigated` for 19 s more.

**Cause.** The `link_shut` notice lasts that long with no probes.

**Fix.** A part counts as shut only while both its ends are probed: `Picture.is_unprobed`. `drain-check` asks the same function.
