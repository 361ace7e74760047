# K15: While a border eats all that comes from the probers, most lost probes are undecided

- **State:** open
- **Kind:** other
- **Test:** `tests/lab/sim/test_old_leads.py::test_most_lost_probes_are_decided_while_a_border_eats_all_that_comes_from_the_probers`

**How it shows.** `production:8200035` at `54d01da0` left 63,007 lost probes as `insufficient_evidence`, where 41,472 may be. That outcome is never false, but it says less than is due.

**Cause.** Most likely that no switch copies those probes, so each by itself could as well have been lost in the prober's own cable. The probes were not traced one by one, and no mend was tried.
The drill of [B-F2](B-F2.md), which left 1,925 undecided where 1,096 may be, was not run again.
