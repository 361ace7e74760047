# ALR2: A paused prober gets a member's alert resolved while its fault lasts

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/test_bundles.py::test_the_alerts_for_members_stay_open_when_a_prober_dies`

**How it showed.** In an independent test on real processes, two members' faults were paged. One prober was then paused; an alert was resolved, and its switch read healthy.

**Cause.** The fault was followed by pinned loopbacks. The other prober's take another member, and all of them counted as clean.

**Fix.** A fault at a bundle is also followed by probes that spread over its members, in its direction and size (`Streams._over_members`). On a link, only those count towards its end (`members.over_all_members`).

**Cost.** A second stream of marked probes for each such alert.
