# ALR6: A dead spine reads as switched off where no host answers

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/test_untested_parts.py::test_a_dead_spine_is_not_taken_for_one_that_is_off_where_no_host_answers`

**How it showed.** In `real-gear:61000001` every host has a firewall. A spine died, read `out_of_service`, and was not paged.

**Cause.** A probe for a silent host that ends at the first switch was not counted as dying, since those for a rack that is off end there too. But it was counted among the probes that a dead link would have killed.
So many were expected to die, none did, and the links read as shut.

**Fix.** Its death counts if its rack has long been silent and other probes are still reaching its ToR.

**Cost.** None measured.
