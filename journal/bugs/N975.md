# N975: A ToR's small black hole for replies is not alerted in time

- **State:** open
- **Kind:** late or missed
- **Test:** `tests/lab/sim/test_simulation.py::test_a_small_black_hole_is_found_where_no_copy_shows_the_next_hop`
- **Known issue:** A black hole that takes 1% of the flows on their way up through a ToR can go unalerted for over 10 s.

**How it showed.** In the full test run, with the test unchanged. The fault has no alert after 10 s. No alert is false, and the ToR does not read healthy.

**Cause.** Not traced. The test passed at `5743450`, and it is not known whether a change of rules or of the draws made it fail.
