# N95: A busy host is called silent just after its prober fails

- **State:** open
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/test_busy_hosts_at_a_failover.py::test_a_busy_host_is_not_called_silent_when_its_prober_dies`
- **Known issue:** For up to 3 s after a prober fails, a `hosts_silent` notice can name a server that was only busy.

**How it showed.** In the audit's runs `together` and `singles`, three racks each, to whose hosts nothing was done, had the notice for one host. It came within 6 s of a prober's kill or pause, and lasted
up to a second. No alert came of it. The simulator gives it with busy hosts and a killed prober, and not with either alone.

**Cause,** by reading. `silent_nics` counts a host's silence up to the present, and goes on for 3 s after its prober's last report, in which no reply could be reported.

**Not tried.** Count only up to that report.
