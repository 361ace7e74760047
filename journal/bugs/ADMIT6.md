# ADMIT6: A first api node that lagged blocks a switch's pages for the whole outage

- **State:** fixed
- **Kind:** late or missed
- **Test:** `tests/api/test_admission_without_the_ledger.py::test_a_node_that_missed_an_alerts_end_takes_the_next_firing`, `tests/api/test_admission_without_the_ledger.py::test_a_node_that_missed_a_firing_pages_its_growth_under_that_alert`
- **Found by:** an independent test of the record under failing nodes

**How it showed.** The first api node was paused while a ToR's alert resolved, and resumed after the quorum was lost. Loss of 20% on that ToR was then not paged. The growth of an alert that it had missed was blocked in the same way.

**Cause.** That node alone decided, by its own last reading.

**Fix.** A localizer first asks the other api nodes for the switch's last alert, and sends that with its event, together with what it knows itself. See [the decision](../one-admission.md).

**Cost.** An unconfirmed event takes one more request to each api node but the first.
