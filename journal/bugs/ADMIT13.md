# ADMIT13: A short outage gives 177 million undecided outcomes for under 10 million probes

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/api/test_standing_in.py::test_a_batch_that_is_given_up_has_no_outcomes_for_ids_that_its_prober_left_unused`, `tests/prober/test_borrowed_batches.py::test_the_next_loan_tells_how_much_of_each_ended_batch_was_used`
- **Found by:** an independent test of the operator's tools

**How it showed.** Every node restarted during an outage of under a minute, and each borrowed batch was sealed at its full capacity.

**Cause.** A batch is borrowed empty, and only its analyzer learnt how much of it was used.

**Fix.** Each loan tells the api nodes how many IDs the batches that have since ended used, and they open those at that size. Only the last 3 s of a prober's batches keep their capacity, as with the ledger. The probes that were sent stay undecided if their analyzers restart.

**Cost.** About 60 more bytes in the api nodes' log for each loan.
