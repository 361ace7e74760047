# N915: After a loss of writes, Alertmanager keeps a lost alert for 30 s though its fault has ended

- **State:** partly fixed
- **Kind:** other
- **Test:** `tests/notify/test_kept_pages.py::test_a_lost_alerts_page_claims_no_fault_while_a_mended_one_cannot_be_told_from_a_flapping_one`; expected to fail: `tests/notify/test_present_state.py::test_an_alert_that_the_ledger_has_lost_is_resolved_at_once`
- **Found by:** the outside check of the promises

**How it showed.** `python -m audit rollbacks --seed 77001` failed P35: two alerts that the feed no longer had stayed at Alertmanager for 33 s, saying that their switches drop packets.

**Cause.** It is the cost of [N856](N856.md) and [N910](N910.md). Just after the loss, a mended fault and a flapping one that is between two spells look the same.

**Fix.** The kept alert says what is true of both: the ledger has lost it, and hopsight is checking. It is still kept for 30 s, as any alert is after its fault.
To resolve it once its switch reads healthy was rejected: that takes only 9 clean seconds, and says nothing of one host's port.

**The test was replaced.** It demanded a resolution within 2 s, on the very inputs for which N856's test demands none. The new one runs both cases. The audit now holds a lost alert to its fault:
it must stay while that lasts, and be gone 60 s after its end.

**What is left.** P35 promises the present state at once, and the kept alert is not the ledger's. The expected failure asks for that. It cannot pass beside N856's test until the api node is told more than it is today.
