# N774: A black hole on the way up is said to be east-west only

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/localizer/alerts/test_what_is_said.py::test_loopbacks_that_survived_one_crossing_do_not_show_that_a_black_hole_spares_the_next`
- **Found by:** a sweep of new seeds

**How it showed.** In `production:7200027`, for a leaf that black-holed 0.1% of what came from below.

**Cause.** A loopback crosses the leaf east-west before it goes up, with the same flow inside. Those that the hole takes die at the first crossing, so none dies at the second.

**Fix.** An alert of the kind `blackhole` says `any` in place of `across`. The test fails without the fix.

**Cost.** So does one that really is east-west only. And the first page, while its kind is still `loss`, may say `across` for a second or so.
