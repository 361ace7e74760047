# N670: With ERSPAN I, a ToR that still loses on its way to its hosts is resolved once they stall or go down

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/test_clear_under_a_stall.py::test_a_tors_alert_stays_open_while_its_hosts_stall`
- **Found by:** a tester of the core, on real processes

**How it showed.** ToRs lost 0.2% to 2% on the way to their hosts, and were paged. Their racks then stalled or went down, and 30 s later each alert resolved while the loss went on.
In the simulator it was the same for a fault on one host's port, and for one that eats the copy.

**Cause.** Without numbered copies, only a missing prompt reply shows such a drop. Yet every probe that entered the ToR counted towards the end of its fault.

**Fix.** There a routed probe counts only as far as its loss would have been told (`Trials._count_telling`), as it does towards `healthy`. For one port that is while its host
answers promptly. While none counts, the 30 s without loss do not run either.

On real processes all five alerts of the first case then stayed open.

**Cost.** If such a fault ends while its hosts are stalled or down, its alert stays open until they have answered for 30 s.
