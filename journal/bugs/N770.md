# N770: A fault's rate is thinned by probes that never met it, and it gets a warning for a page

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/localizer/alerts/test_what_is_said.py::test_a_black_holes_rate_is_not_thinned_by_loopbacks_that_it_does_not_meet`
- **Found by:** a sweep of new seeds

**How it showed.** In `production:7100017` a ToR black-holed 0.1% of the flows to its hosts. It was given 0.033%, and was a warning for 3.6 s.

**Cause.** The part of the switch is fitted before the losses are shared out, and by probes. A policer had cut a few long runs of loopbacks at that ToR, so the fit took in
20,000 loopbacks that the fault spared. The weighing then gave those losses to the policer, but kept the wide part. [N676](N676.md) has the same cause.

**Fix.** A fault that beats its rivals is fitted again to its own losses, in its own pattern (`weigh._place_of_own`). A way, side or chip that loses half as much again takes its place, if that
beats the rivals too. It never narrows a fault to one link. The test fails without the fix.

**Cost.** One more fit for such a weighing, and now and then one more weighing.
