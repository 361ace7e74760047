# N406: A loud black hole is called loss beside policers

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/localizer/test_black_holes.py::test_flows_that_a_policer_takes_do_not_hide_a_loud_black_hole`
- **Found by:** a sweep of new seeds

**How it showed.** In `production:4500031`, `leaf-1-0` black-holed a quarter of its east-west flows, and its alert said `loss` throughout.

**Cause.** Of the lost flows that were sent again, 13 died there and 23 got through, while the ToRs' policers were taking many unmarked probes. A loud fault had to kill half.

**Fix.** It is enough that flows die in eight separate moments, that hardly a repeat is lost in part, and that the fault takes no whole runs of loopbacks. Random loss of
under a half would take one probe of a repeat more often than both. The test fails without the fix.
