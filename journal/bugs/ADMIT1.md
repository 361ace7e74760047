# ADMIT1: Maintenance that is asked for in an outage erases the alert that was paged

- **State:** fixed
- **Kind:** lost data
- **Test:** `tests/notify/test_after_an_outage.py::test_maintenance_that_is_asked_for_in_an_outage_comes_after_the_alert_that_paged`, `tests/api/test_admission_without_the_ledger.py::test_maintenance_that_began_since_keeps_no_unconfirmed_event_out_of_the_ledger`
- **Found by:** an independent test of the record under failing nodes

**How it showed.** With two stores down a ToR was paged, and the engineer asked for its maintenance until it was taken. The alert never reached the feed. If the stores had hung, the pager got an all-clear while the ToR still lost 2%.

**Cause.** The maintenance reached the ledger first, which then barred the firing. The api node ignored that refusal and cleared its log.

**Fix.** An event that the api nodes have admitted is never barred again. Every start and end of maintenance also appends the waiting events of its switches first, so the ledger has them in the order in which they happened. See [the decision](../one-admission.md).

**Cost.** A change of maintenance takes one more read of the ledger.
