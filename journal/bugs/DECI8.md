# DECI8: Top-ups starved the tests that borrow from the follow-up allowance

- **State:** fixed
- **Kind:** late or missed
- **Test:** `tests/prober/test_followup.py::test_top_ups_that_want_all_of_the_allowance_leave_room_for_the_tests_that_borrow`
- **Found by:** a review of the code

**How it showed.** With top-ups at 110% of the allowance, none of 12,500 probes was lent. Side links, hosts above the racks, the tests of tunnels and `verify` all live on such loans.

**Cause.** Loans came only from the upper half of the allowance, which the lowest needs could empty.

**Fix.** What the upper half lacked for the latest loans is kept back from top-ups and from boosts that are not pressing.

**Cost.** Those two get that much less. Nothing changes where nothing borrows.
