# SAFE2: `drain-check` calls a rack's last uplink safe

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/repair/test_parts.py::test_a_link_with_no_traffic_and_no_notice_is_no_path`

**How it showed.** An independent test of the commands, on real processes, found it. The other uplink was shut: at a ToR without IP-in-IP; at an excluded rack with an alert or in maintenance; and for some seconds after `lift` or `resume`. The documents also allowed it for a link that had just been shut.

**Cause.** A link counted as a path unless it had a notice. A switch had one reason, so `alert_open` and `maintenance` hid that it was not seen. A change of topology also made an api node forget that probing had only just resumed.

**Fix.** A link is a path only if a routed probe that was sent after the question crossed it. Views give each switch's own reason too. See [known-parts.md](../known-parts.md).

**Cost.** `safe` takes 2 to 7 s. Drains above a rack that is not seen are `unknown`.
