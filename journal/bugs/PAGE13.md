# PAGE13: Without a quorum, gNMI delays every page of a stopped switch and tells nothing

- **State:** fixed
- **Kind:** late or missed
- **Test:** `tests/notify/test_last_known.py::test_gnmi_reviews_the_unconfirmed_alerts_too`, `tests/notify/test_last_known.py::test_no_page_waits_for_a_ledger_that_is_known_to_be_away`
- **Found by:** an independent test of the clients and connectors, and a review

**How it showed.** A dead ToR was paged up to 9 s after its event, with every cause. A ToR that was switched off was paged too.

**Cause.** Only confirmed alerts were reviewed. And each step of the notifier waited 2 s for the ledger, and up to 2.5 s more before the page for blindness.

**Fix.** gNMI reviews confirmed and unconfirmed alerts alike. The notifier asks the ledger only if the tracker has read it since the last failure, and wakes at each new event. In one run five such pages came 2.0 to 3.5 s after their events.

**Cost.** A switch that comes back from being off during an outage is paged 30 s later even if it forwards, since no view of coverage reaches the api nodes then: see [PAGE25](PAGE25.md).
