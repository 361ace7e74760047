# DET3: A ToR's heavy loss towards silent hosts is a faint warning, or none

- **State:** open
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/test_open_details.py::test_a_tors_rate_is_right_though_its_hosts_never_answer_and_its_copies_are_interleaved`
- **Found by:** a sweep of simulated campaigns

**How it showed.** In `real-gear:61000014` a ToR lost 4% on its way to hosts whose firewall answers nothing. After 19 s it got a warning of 0.017%.

**Cause.** Without a reply, only the ToR's numbering of its copies shows a drop, and only if the next probe's two copies are in a row. This ToR interleaves them, so one drop in 200 was told, while every probe that passed was counted.

**Fix.** None tried. The analyzers would have to count a probe only if its loss could have been told, or to compare missing egress copies with missing ingress copies.
