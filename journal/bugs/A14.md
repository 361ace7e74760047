# A14: Loss in the racks of a prober that runs a fifth of each second is sometimes never alerted

- **State:** fixed
- **Kind:** late or missed
- **Test:** `tests/lab/sim/test_stutters.py::test_the_racks_of_a_prober_that_stutters_are_alerted_in_time`

Such a prober now leaves its racks to the others after its second pause: see [O5](O5.md). Six such faults then paged within 4.1 s.
The one run in 16 that first showed it was not kept, and so was not run again.
