# N604: Quiet random loss is called a black hole for flows that something else killed

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/localizer/test_black_holes.py::test_flows_that_were_bound_for_a_shut_link_show_no_black_hole_before_it`, `::test_flows_that_a_known_black_hole_eats_at_the_next_hop_show_none_before_it`, `::test_replies_that_a_loud_border_takes_with_their_copies_missing_show_no_black_hole_below`
- **Found by:** a sweep of new seeds

**How it showed.** In `production:6400032`, `6400041` and `6400042` at 1d6fff3, the right switch was paged with the kind `blackhole`, for random loss of 0.1% or 0.2%.

**Cause.** A few repeats that die at a quiet fault make it a black hole. Those had died elsewhere: at a dead border, with the copies between missing;
in the known black hole of the next ToR, which ate its copies; and on a shut link one hop further on. Each was ruled out only by its rate, or by the next link's state.
But a flow that dies for certain is always sent again, so such flows are a large share of the repeats however rare they are among the probes.

**Fix.** For a quiet fault, a dead flow does not count if it was bound for one of those three. Each has a test that fails without it.

**Cost.** Beside a loud fault two tiers on, only loopbacks can show that a quiet one is a black hole. Until they do, it is called `loss`.
