# N245: A loud black hole is called `loss`

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/localizer/alerts/test_what_is_said.py::test_a_loud_black_hole_is_one_though_most_of_the_repeats_are_of_other_losses`
- **Found by:** a sweep of new seeds

**How it showed.** In `loud:3700000` a ToR black-holes 6.5% of flows. Its alert said `blackhole` for 40 ms, and then `loss` for good. This was part of [N4](N4.md).

**Cause.** A fault that takes whole runs had to kill three in four of the repeated flows, lest an outage pass for a black hole. Ten died, and hundreds
survived that had been lost to other causes.

**Fix.** A fault that takes routed runs whole and loopbacks one by one is no outage. It is judged as a quiet black hole is: eight deaths beyond
chance are enough, and later survivors take nothing back. The test failed without the fix. **Cost.** None known.
