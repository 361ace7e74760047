# N228: Sprayed replies that a ToR loses are not pinned on it

- **State:** open
- **Kind:** late or missed
- **Test:** `tests/lab/sim/test_working_day.py::test_so_is_one_that_no_loopback_can_show[a ToR without IP-in-IP loses sprayed replies]`
- **Found by:** grouping the misses of [N5](N5.md)
- **Known issue:** Where packets are sprayed, quiet loss of replies at a ToR may not be alerted if no loopback meets it too.

**How it showed.** In `production:3700016` and `:3700005`, ToRs that lost 0.1% and 0.6% of their hosts' replies waited for `rival` for 19 s or more.

**Cause.** Where a ToR sprays packets, no copy shows which uplink a lost reply took, and it counts as a run of one. So a full queue, or one bad link,
explains it as well. Only loopbacks can tell, and they neither enter by a host's port nor visit a ToR without IP-in-IP.

**No fix was tried.** The analyzer could count a sprayed run as several shorter ones, one for each uplink, which would rule out the queue.
