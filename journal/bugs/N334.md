# N334: A busy host is called silent just after the stores had no quorum

- **State:** open
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/test_busy_hosts_at_a_failover.py::test_nor_when_the_stores_have_had_no_quorum`
- **Found by:** the check of the promises from outside
- **Known issue:** Just after a start or a loss of quorum, a host that is only busy can get a `hosts_silent` notice for about a second. No alert comes of it.

**How it showed.** In a short run of the outage of [N333](N333.md), behind the relay: one rack had the notice for one host for 0.6 s, just as hopsight saw again. Another had it in one reading, 4 s after the start.
Nothing was done to their hosts. In the simulator, with 30% of hosts busy, it comes on 5 of 6 seeds when two stores are paused for 6 s, and on none of 6 without that.

**Cause.** Not found. [N95](N95.md) was the same notice after a prober's failure; here too, the time in which nothing was probed may count as silence.
