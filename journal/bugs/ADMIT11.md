# ADMIT11: A quorum that comes and goes uses up the probe IDs of a long outage

- **State:** fixed
- **Kind:** late or missed
- **Test:** `tests/prober/test_supply.py::test_short_outages_leave_the_ids_for_a_long_one`, `tests/prober/test_supply.py::test_a_prober_has_the_ids_for_a_long_outage_within_seconds_of_its_start`, `tests/prober/test_supply.py::test_no_epoch_that_was_reserved_before_a_restore_is_used_after_it`
- **Found by:** an independent test of the record under failing nodes

**How it showed.** Two stores hung for 6 s in every 8. After a minute of that no probe left, and a dead ToR was not paged.

**Cause.** Each outage took a whole reserved epoch, and only one was reserved in 15 s. For the same reason a prober that had just started had IDs for four minutes.

**Fix.** An epoch lasts for as many outages as it can. The next is reserved as soon as the calendar has passed the last. Reserved epochs are given up when the ledger has lost writes, since it may have forgotten them.

**Cost.** None.
