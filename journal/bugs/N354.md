# N354: A ToR without IP-in-IP that drops everything on one uplink is never alerted

- **State:** fixed
- **Kind:** late or missed
- **Test:** `tests/lab/sim/test_no_ip_in_ip.py::test_a_tor_without_it_that_drops_all_on_one_uplink_is_alerted`
- **Found by:** a tester of the localizer's fixes

**How it showed.** On real processes there was no alert in 22 s and in 27 s. In the simulator 3% and 30% on that link were alerted, and 100% was not.

**Cause.** A lost reply's uplink is known only from others of its run that got through, and here none does. So "some link of this ToR" fitted as
well as the ToR, and no loopback could try its links one by one.

**Fix.** Routing spreads replies evenly over a ToR's uplinks. If probes still come down one of them, no reply goes up it, and one uplink's share of the
replies is being lost there, those are put on that link (`evidence/uplinks.py`). It is then named in 0.8 to 1.5 s: with two or four uplinks, with
spraying, with no IP-in-IP anywhere, and when its leaf's port is the one at fault. The test failed without the fix.

**Cost.** An uplink that routing uses only downwards would be named for another fault of that ToR's, if that takes whole runs at about the same share.
Above the ToRs the same is still missed: [N480](N480.md).
