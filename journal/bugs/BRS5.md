# BRS5: `verify` passes a link that drops east-west packets

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/repair/test_verdicts.py::test_a_links_pass_does_not_cover_east_west_traffic`

**How it showed.** An independent attempt to break the fix of SAFE7 found it, on real processes. The link dropped 5% of such packets, and its leaf had an open alert for them.

**Cause.** A link's probes go down it and back. Only an alert for the link itself was held against that, and the answer did not name the direction.

**Fix.** Alerts for a whole switch at either end count too, and a pass says that east-west traffic was not tested.

**Cost.** A sound link of a switch with such an alert is `unknown`.
