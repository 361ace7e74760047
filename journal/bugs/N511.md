# N511: Under a small probe budget, busy hosts are called silent

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/test_probe_budget.py::test_a_busy_host_that_is_seldom_probed_is_not_called_silent_but_one_that_is_off_is_told`
- **Found by:** the acceptance drill `three-a-second`, in the simulator

**How it showed.** In 8 of 8 seeds many ToRs got a `hosts_silent` notice with no cause.

**Cause.** At 3 probes a second a NIC gets a run about every 5 s, so one late run made the 6 s after which it counts as silent.

**Fix.** The wait grows by the time between a NIC's runs. The test fails without the fix.

**Cost.** At that budget a host that is off is told after about 16 s, not 6.
