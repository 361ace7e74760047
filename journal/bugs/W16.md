# W16: A dead ToR's alert lists loopbacks that its leaves dropped

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/test_what_is_told.py::test_a_dead_tors_alert_lists_no_loopbacks_that_leaves_without_ip_in_ip_dropped`

**How it showed.** In `real-gear:400000` the leaves end no IP-in-IP, and the wire bore out none of the alert's three probes.

**Cause.** The ToR's links are known to be dead because routed probes die on them. But those are for hosts that show no sign of life,
so they are not logged, and only loopbacks were left to list.

**Fix.** The last such probes that were seen just above a ToR are kept, and are listed in place of loopbacks that a known policer may have
taken, or that died on a dead link: in `real-gear:2600201` the ToR died before the leaves' refusal was known. In that seed the wire now bears out 8 of 8.

The alert is still a `warning` for its first 1.4 s there, since it rests on few probes; it is critical after 4.7 s.
