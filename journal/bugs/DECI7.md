# DECI7: A switch whose hosts above the racks had only one family was never healthy, and blamed them

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/localizer/test_owed_tests.py::test_the_planned_probes_earn_healthy_with_hosts_above_the_racks`
- **Found by:** an independent test of the core, on real processes

**How it showed.** It read `partial`, with "its hosts' replies are late or missing", though they answered every probe.

**Cause.** Replies were asked for in every class. And where only some hosts had a family, the others' share of its probes was not sent to anyone.

**Fix.** A class is due only if one of those hosts has its family, and its probes are shared among the hosts that do.

**Cost.** None.
