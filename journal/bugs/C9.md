# C9: After a restore a webhook sees a seq again, and never hears resolved

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/notify/test_after_a_loss.py::test_after_a_restore_every_reader_writer_and_receiver_is_told`

**How it showed.** Two different faults both came as `alert.firing` with `seq` 1, and the lost alert was never resolved.

**Cause.** The record of what a webhook was sent goes back with the ledger, and nothing told the receiver.

**Fix.** Each event has `data.generation`. At the place in the feed where a generation began, the webhook gets `ledger.went_back`, or
`ledger.recovered` if no loss is known, with the alerts that are open there. Before that, an api node that remembers a lost alert sends
`alert.resolved` for it (`console/notify/recoveries.py`).

**Cost.** Two new types of message, one of them also after an outage that lost nothing: with every node restarted, nobody can tell.
If the sending node was restarted, the list alone closes the lost alerts.

**Attacked.** Through two restores from one backup the webhook ended with the ledger's open alerts; the second restore resolved the first
one's lost alerts again. A receiver that failed on the new types got no more alerts: see [N104](N104.md).
