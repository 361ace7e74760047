# TRU2: A busy host is called silent when its prober fails between two of its stalls

- **State:** partly fixed
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/test_busy_hosts_at_a_failover.py::test_a_busy_host_is_not_called_silent_when_its_one_answer_between_two_stalls_went_to_a_dead_prober`; expected to fail: `tests/lab/sim/test_busy_hosts_at_a_failover.py::test_a_silent_host_is_told_in_time_though_its_prober_dies_meanwhile`

**How it showed.** The audit's run `crowded` had three `hosts_silent` notices without a cause. One came 9 s after a prober was cut off. With 30% of hosts busy, the simulator gave one on one seed of three.

**Cause.** Silence was added up across a short gap, and the host had answered in the gap.

**Fix.** `hosts_silent` needs more than the longest stall since the last gap, unless most of the rack is silent or the host answers on another port. `hosts_off` rests on egress copies, and is as before.

**Cost.** If a prober fails in the first 5 s of a single host's silence, its notice can take 13 s. `tests/known_failures/TRU2.txt` lists a test of that.

**The other two were true.** They came at second 3.5, at tor-5-3 and tor-5-36. The seed's draws show that host-5-3-19 and host-5-36-10 were switched off at second 0. The audit lets no event that befalls every rack count as a cause.
