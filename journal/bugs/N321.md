# N321: A mended link's alert stays open if its far end has lost its mirror and ends no IP-in-IP

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/test_alert_life.py::test_a_mended_links_alert_ends_though_its_far_end_has_no_mirror_and_ends_no_ip_in_ip`
- **Found by:** a tester of the fixes for N302 and N312

**How it showed.** On real processes, twice: still open after 75 and 120 s. The leaf at the far end, which was forwarding, had an `out_of_service`
notice.

**Cause.** No loopback returns from such a leaf and no copy shows it, so it looks switched off, and since [N302](N302.md) a link to it counts as
drained.

**Fix.** A routed probe that was copied just before and just after a switch, and had no other way, shows that this switch forwards, and is counted on its links. A link that only
looks shut is followed by routed probes, and loopbacks no longer count as clean on it. The test fails without the fix.

**Cost.** The analyzers' evidence has one more tally, so analyzers and localizers must be upgraded together. Such a link takes more marked probes to follow, at most 24,000 a second.

**Tried.** The first half alone. The alert then resolved while the link still lost 5%, on loopbacks whose losses are never weighed: `test_a_links_alert_does_not_end_while_it_still_loses_though_its_far_end_has_no_mirror` shows that.
