# LOUD14: Late copies put off the page for a dead ToR without IP-in-IP

- **State:** fixed
- **Kind:** late or missed
- **Test:** `tests/lab/sim/test_stopped_tors.py::test_a_dead_tor_without_ip_in_ip_is_paged_though_a_few_of_its_copies_are_seconds_late`
- **Found by:** a sweep of simulated campaigns

**How it showed.** Two dead ToRs of `real-gear:64300027` were paged after 10.2 and 11.2 s. With 80 NICs in the rack and one copy in a thousand 1.5 s late, four runs of five missed the deadline.

**Cause.** Such a ToR must have sent no copy for 6 s. A single copy that came seconds late began that wait again.

**Fix.** Once probes have ended just above the ToR for a round, reports with under an eighth of the census's copies do not count as signs of life for the next 4 s (`evidence/stragglers.py`). A mirror that only lags still sends them all. Before that limit ([RIP2](RIP2.md)), those four runs were paged after 8.1 to 8.6 s.

**An attempt that failed.** A fading count of the copies took 3 s to forget the last full report, and the pages came after 9.0 to 10.0 s.
