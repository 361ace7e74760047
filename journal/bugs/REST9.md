# REST9: `status` does not name a receiver that fails only on notices, or at another node

- **State:** fixed
- **Kind:** late or missed
- **Test:** `tests/notify/test_node_start.py`, `tests/notify/test_awkward_receivers.py`
- **Found by:** an independent test of the clients and connectors

**How it showed.** A proxy refused every post of notices, and neither `status` nor the metrics said so. A webhook hung, and the `status` of the api node that never had a turn did not name it.

**Cause.** The notices' notifiers were not asked for their trouble. A webhook's was known only to the node that had the claim.

**Fix.** `status` names an Alertmanager that is not getting notices, and `hopsight_notifications_total` counts that as `notices_failed`. A node that keeps a webhook's claim leaves its trouble in the record, and a node that is kept waiting shows it.

**Cost.** None. Failing notices do not fire `HopsightReceiverFailing`, which pages.
