# N95: A busy host is called silent just after its prober fails

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/test_busy_hosts_at_a_failover.py::test_a_busy_host_is_not_called_silent_when_its_prober_dies`

**How it showed.** In the audit's runs `together` and `singles`, three racks each, to whose hosts nothing was done, had the notice for one host. It came within 6 s of a prober's kill or pause, and lasted
up to a second. No alert came of it. The simulator gives it with busy hosts and a killed prober, and not with either alone.

**Causes.** A host's silence was counted up to the present, though no reply could be reported after its prober's last report. And a host that ends one stall
in the gap, and begins another, answers only a prober that has died: the two stalls were added up.

**Fix.** Silence counts up to the last report. One that has a gap in its first 5 s must last 7 s, which is all that the notice's 10 s allow.
The test failed with neither part, and with the first alone.

**Cost.** `hosts_off` and `hosts_silent` come 2 s later if a prober fails just then. Two stalls that meet in such a gap and last over 8 s together still get
the notice, for as long as the second lasts. Nothing that was heard tells them from a silent host.
