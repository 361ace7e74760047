# OUT10: An alert stays mitigated for 19 s after its link is up, if its rack is excluded

- **State:** open
- **Kind:** wrong answer
- **Test:** none yet

**How it showed.** On real processes a lossy uplink was shut, and its alert read `mitigated`. Its rack was then excluded from probing, and the link brought up. The alert read `mitigated` for 19 s more.

**Cause.** The `link_shut` notice lasts that long with no probes. No fix was tried.
