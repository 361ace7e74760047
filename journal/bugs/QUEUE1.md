# QUEUE1: `between` finds no fault while `/delay` has 26 ms for the job's class

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/repair/test_slow_racks.py`

**How it showed.** One rail's queue towards its NICs was held for 20 ms in bursts. `/delay` had 26 ms at p99 for that rail and class, and under 6 ms elsewhere.

**Cause.** `between` read only standing queues, which are found by loopbacks, and so never towards a host.

**Fix.** A rack is *slow* if its p50 or p99 is three times that of the median rack, or of its own quickest class, and 5 ms more. That is on the timeline, and makes the verdict `maybe`.
Both numbers are chosen, to leave out what a busy machine does to a lab's racks. A `clear` now says that delay is not ruled out.

The first rule took any p99. With 1% of the hosts' time in stalls, a fifth of the racks then read slow at any moment, at 0.4 to 2 s, and on rails one stalled host hid the queue in three reports of nine.
So a p99 of over 300 ms counts as not known, and a slow rack stays so meanwhile. In those two simulations of 45 s, 4 of 180 reports on a sound rack were then slow, at the edge of a stall.

**Left.** A queue that holds under half of the probes for over 300 ms is taken for a host. Less delay is only in `/delay`. So is a delay of the only class at over half of the racks.
