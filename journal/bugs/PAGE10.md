# PAGE10: A confirmed alert is not paged once the quorum is lost

- **State:** fixed
- **Kind:** late or missed
- **Test:** `tests/notify/test_last_known.py::test_a_confirmed_alert_is_paged_without_a_quorum_and_only_once`
- **Found by:** an independent test of failing nodes, and one of the connectors

**How it showed.** An alert was committed while Alertmanager restarted, or while its page waited for gNMI. The quorum was then lost, and the page came only with the stores, though later faults were paged.

**Cause.** Without the ledger the notifier posted only the stand-in's own events. An event that was heard on the watch, but could no longer be read, was also dropped.

**Fix.** The notifier posts from [one picture of all alerts](../one-picture-of-the-alerts.md). An open alert that the peer lacks is posted, unless the peer shows that another node knows better. The tracker keeps the events that it has heard of.

**Cost.** A node that has missed an alert's end can page it again if Alertmanager restarts in the outage, and neither a heartbeat nor a localizer tells it of the end.
