# N978: Three tests no longer reach the state that they were written for

- **State:** fixed
- **Kind:** other
- **Test:** `tests/lab/sim/test_alert_life.py::test_a_black_hole_that_is_named_from_a_leaf_that_goes_dark_is_cleared_only_if_mended[bad]`, `tests/lab/sim/test_alert_life.py::test_a_black_hole_that_is_named_from_a_leaf_that_goes_dark_is_cleared_only_if_mended[mended]`, `tests/lab/sim/test_claims.py::test_a_leaf_that_was_called_down_stays_so_only_if_it_is[it still passes replies]`

**How it showed.** In the full test run, with the test unchanged. Each first asserts how its seed begins: that the link is named from the leaf's end, or that the leaf is first called `down`. Now the link is named from the ToR's end, and the leaf is rightly paged for a black hole at once. Both answers are true, but what the tests go on to check is no longer tested. They need a way into that state that does not hang on a seed.

**Fix.** The first two hold back the ToR's proof until the leaf has named the link. The third makes the first page say `down`. Their seeds, events and assertions are unchanged.
