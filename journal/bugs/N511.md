# N511: Under a small probe budget, busy hosts are called silent

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/test_probe_budget.py::test_a_busy_host_that_is_seldom_probed_is_not_called_silent_but_one_that_is_off_is_told`, `tests/lab/sim/test_busy_hosts_at_a_failover.py::test_where_hosts_are_probed_only_every_few_seconds_a_silent_one_is_called_so_and_a_busy_one_is_not`
- **Found by:** the acceptance drill `three-a-second`, in the simulator

**How it showed.** In 8 of 8 seeds many ToRs got a `hosts_silent` notice with no cause.

**Cause.** At 3 probes a second a NIC gets a run about every 5 s, so one late run made the 6 s after which it counts as silent.

**Fix.** `hosts_silent` waits until the NIC has missed two runs that no one stall can have met. The first test fails without the fix. A first try made
the prober wait longer, which also made `hosts_off` late; it was undone.

**Cost.** At that budget `hosts_silent` takes about 14 s, also for a host that is off under a ToR without egress copies.
