# N975: A ToR's small black hole for replies is not alerted in time

- **State:** fixed
- **Kind:** late or missed
- **Test:** `tests/lab/sim/test_simulation.py::test_a_small_black_hole_is_found_where_no_copy_shows_the_next_hop`

**How it showed.** In the full test run, with the test unchanged. The fault has no alert after 10 s. No alert is false, and the ToR does not read healthy.

**Cause.** A black hole takes whole runs of replies, so no copy names their next hops. Such hops were not held against a cause beyond them, so the prober was a full rival, though three mirrors would have had to miss each reply.
With hardly any other marked probes about, it fitted nearly as well as the ToR.

**Fix.** Where a prober is still the rival after 40 losses, they are weighed again with the chance that those mirrors all missed them (`uncopied.short_of_probers`). It is now paged after 1.1 s.

That weight is right from the first loss on, and would page sooner. It was not made so, because that moves the draws of most simulated tests.
