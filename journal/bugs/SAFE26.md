# SAFE26: A link with no host below it that drops all IPv6 downwards gets no page and no notice

- **State:** open
- **Kind:** late or missed
- **Test:** `tests/lab/sim/test_fabrics.py::test_an_underlays_link_that_drops_all_ipv6_downwards_is_paged_or_gets_a_notice`

**How it showed.** A check of the fix for [SAFE15](SAFE15.md) in each family found it, in simulations of a dual-stack underlay and of a core. For 30 s the link's lower end and every spine read `partial`, and nothing else was said.
No answer was false: drains and `between` were `unknown`. The loss of all IPv4 upwards on the same link was paged within 6 s.

**Cause.** It has not been traced. A link's state is kept for all classes together, so IPv4 loopbacks keep it from reading as shut.

**What is left.** No fix has been tried.
