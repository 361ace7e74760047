# N956: Short outages on the way up are said to take only east-west traffic

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/localizer/alerts/test_shown_details.py::test_short_outages_are_not_said_to_spare_what_goes_up_just_after_them`
- **Found by:** a sweep of new seeds

**How it showed.** In `production:7800017`, for outages of 0.05 ms at a leaf.

**Cause.** The loopbacks that went up through the leaf had crossed it east-west microseconds before. An outage took them there, so the way up seemed spared.

**Fix.** For outages that take under half, `across` is not said.
