# PAGE17: A dead switch that is restarted while Alertmanager is down is never paged

- **State:** fixed
- **Kind:** late or missed
- **Test:** `tests/repair/gnmi/test_power.py::test_an_alert_is_let_go_by_the_clock_though_no_notifier_asks_and_a_later_restart_does_not_hold_it`
- **Found by:** an independent test of the clients and connectors

**How it showed.** A ToR died, was restarted 15 s later, and recovered. Alertmanager came back and got no late page.

**Cause.** A hold ended only when a notifier asked about it, which none does while its peer is away. The restart then read as "off".

**Fix.** The review ends holds, four times a second.
