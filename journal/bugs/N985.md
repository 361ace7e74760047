# N985: A prober that was frozen sends a few probes into a pause

- **State:** fixed
- **Kind:** other
- **Test:** `tests/prober/test_large_probes.py::test_a_send_that_is_under_way_at_its_batchs_deadline_goes_no_further`, `tests/wire/test_xdp.py::test_nothing_leaves_after_its_batchs_deadline_though_the_send_began_before`

**How it showed.** On real processes, prober-1 got SIGSTOP, probing was paused, and 2 s later it got SIGCONT. The lab counted 98 more probes in the next 9 s, in which prober-0 was also restarted, and none in the 29 s after that.

**Cause.** `prober/outlet.py` looked at the batch's deadline only between sends. One send sleeps until the time of each of its trains, so a small prober is inside one nearly all the time.

**Fix.** The packets carry their deadline. All four senders read the clock as the last thing before they hand a train over, and refuse the rest, which then counts as never sent.

**What is left.** A process can be stopped between that reading and the store or system call that follows: a few instructions on rings and sockets, and a few lines of Python on AF_XDP.
One burst then leaves late. Only the kernel could close that gap, as with `SO_TXTIME` and an `etf` queue on each uplink, which was not tried. `docs/probing.md` gives the limit.
