# ASK1: A ToR's only sound uplink is `safe` to drain once the ToR has any other alert

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/repair/test_parts.py::test_an_alert_for_another_port_does_not_hide_that_a_switch_is_not_healthy`
- **Found by:** an independent test of the clients, on real processes

**How it showed.** As [CLI10](CLI10.md), but one server's port of that ToR had an alert too.

**Cause.** `alert_open` takes the place of a switch's reason, and a drain took it for healthy but for what the alert named.

**Fix.** A drain goes by the reason beneath the alert, for ToRs and for the switches above them. A ToR that is not healthy needs no spare uplink only if its alert names an uplink.
