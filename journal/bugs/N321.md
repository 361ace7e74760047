# N321: A mended link's alert stays open if its far end has lost its mirror and ends no IP-in-IP

- **State:** open
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/test_alert_life.py::test_a_mended_links_alert_ends_though_its_far_end_has_no_mirror_and_ends_no_ip_in_ip`
- **Found by:** a tester of the fixes for N302 and N312
- **Known issue:** A leaf that ends no IP-in-IP and whose mirror stops can be called `out_of_service`, and an alert for a link to it stays open until the mirror is back.

**How it showed.** On real processes, twice: still open after 75 and 120 s. The leaf at the far end, which was forwarding, had an `out_of_service`
notice.

**Cause.** No loopback returns from such a leaf and no copy shows it, so it looks switched off, and since [N302](N302.md) a link to it counts as
drained.

**Tried.** Nothing that was kept. Leaving such leaves out of N302's rule would bring back its false all-clear when one really is off, which is worse.
Not tried: telling from the upper switch's egress copies that routed probes still take the link.
