# ADMIT10: A prober that cannot borrow keeps its racks

- **State:** fixed
- **Kind:** late or missed
- **Test:** `tests/prober/test_supply.py::test_a_prober_that_gets_no_batches_is_passed_over_until_it_does`
- **Found by:** an independent test of the record under failing nodes

**How it showed.** A prober slept through a change of the rules, and woke in an outage. The api nodes rightly lent it nothing, but it took its racks back, and 2% loss there was not paged.

**Cause.** A prober was passed over only by nodes that had the ledger.

**Fix.** Heartbeats say whether a prober gets its batches. One that has had none for 2.5 s is passed over while any other gets them steadily. See [the decision](../probers-that-send.md).

**Cost.** None.
