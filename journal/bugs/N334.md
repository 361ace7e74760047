# N334: A busy host is called silent just after the stores had no quorum

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/test_busy_hosts_at_a_failover.py::test_a_busy_host_is_not_called_silent_when_the_stores_have_had_no_quorum`
- **Found by:** the check of the promises from outside

**How it showed.** In a short run of the outage of [N333](N333.md), behind the relay: one rack had the notice for one host for 0.6 s, just as hopsight saw again. Another had it in one reading, 4 s after the start.
Nothing was done to their hosts. In the simulator, with 30% of hosts busy, it comes on 5 of 6 seeds when two stores are paused for 6 s, and on none of 6 without that.

**Cause.** A prober without a ledger goes on reporting, so the seconds in which it probed nothing were not taken for a gap. A host that was stalled at both ends of them had been silent throughout.
And just after a start or a gap, a NIC is listed at its first missing reply, not after a second of them, so a stall of nearly 5 s passed for more.

**Fix.** A report of no answered probe is part of a gap. A gap of over 2 s voids a silence that was not yet long enough, and one that begins just after a gap must last 6 s.
The test was seen to fail without the fix.

| false notices on six new seeds, with 30% of hosts busy | before | after |
| --- | --- | --- |
| two stores paused for 4 s | 27 | 0 |
| for 6 s | 8 | 0 |

**Failed attempts.** Voiding only after 3 s left one. Dating such a silence a second later made the notices of [L23](L23.md) late.

**Cost.** `hosts_off` and `hosts_silent` come a second later after a handover, and 6 s after probing resumes if it stopped for over 2 s.
