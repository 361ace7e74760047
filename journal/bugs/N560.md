# N560: An uplink that still loses large packets is resolved once its leaf ends no IP-in-IP

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/test_alert_life.py::test_small_replies_give_no_all_clear_for_large_packets_on_links_that_are_named_from_their_tors`, `tests/lab/sim/test_alert_life.py::test_small_replies_give_an_all_clear_for_an_uplink_that_lost_replies_too`
- **Found by:** a tester of the core, on real processes

**How it showed.** A ToR lost 5% of large packets on one uplink, and was paged. The leaf then stopped ending IP-in-IP, and 30 s later the alert resolved.

**Cause,** traced in the simulator. Two kinds of probe counted as clean that could not show the fault. Loopbacks that die in the leaf are counted one hop further,
at both ports of the ToR; and only the way up was asked whether it looks shut. And replies, which are small: a fault that is followed by large probes alone
is soon fitted as one of any size.

**Fix.** A link also only looks shut if loopbacks die on their way down it. And where loopbacks cannot go, small probes count towards the end of a fault
that was shown on large ones only if it has lost small ones too.

**Cost.** Nothing can show that such a fault is mended ([N110](N110.md)), so its alert stays open until IP-in-IP is back. So does that of a fault of every size
which ended before it was seen to lose a small probe. A localizer that takes over knows only the size in the alert's signature, until it proves the fault itself.

**Tried.** The rule for sizes alone. The alert still resolved, on the loopbacks.
