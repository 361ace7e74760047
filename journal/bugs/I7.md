# I7: One bad link pages twice, once for each end

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/test_ordinary_fabrics.py::test_a_dead_link_is_one_alert_for_as_long_as_it_is_dead`

**How it showed.** For a dead link, in 4 of 16 seeds. And in 3 of 3 runs in which the rack below a lossy link went down (W8).

**Cause.** Only the table of known faults kept the second end quiet. Once probes no longer cross the link, its entry lapses in 2
s, and the far end is then proved too.

**Fix.** A link whose other end has an open alert for it gets no second one. The entry still lapses. The bug was found twice; one
fix and both tests were kept. (Commit 184f263.)
