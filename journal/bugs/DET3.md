# DET3: A ToR's heavy loss towards silent hosts is a faint warning, or none

- **State:** partly fixed
- **Kind:** late or missed
- **Test:** `tests/lab/sim/test_open_details.py::test_a_tors_rate_is_right_though_its_hosts_never_answer_and_its_copies_are_interleaved`
- **Found by:** a sweep of simulated campaigns

**How it showed.** In `real-gear:61000014` a ToR lost 4% on its way to hosts whose firewall answers nothing. After 19 s it got a warning of 0.017%.

**Cause.** Without a reply, only the ToR's numbering of its copies shows a drop, and only if the next probe's two copies are in a row. This ToR interleaves them, so one drop in 200 was told, while every probe that passed was counted.

**Fix.** None tried. The analyzers would have to count a probe only if its loss could have been told, or to compare missing egress copies with missing ingress copies.

**Since details are [measured](../arms.md).** Towards hosts that do not answer, an alert says "at least", and its interval reaches 100% (`tests/lab/sim/test_experiments.py::test_towards_hosts_that_never_answer_the_rate_is_told_as_a_least_value`). So it is no longer false, but can be a faint warning, or not come. Leaving interleaved probes uncounted at the first look changed nothing, since the last look counts them as lost by their host. Leaving them out there too was not tried: their losses would be weighed against too few probes.
