# PAGE26: With gNMI straight from the switches, a switch that is off pages if eight others went off just before

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/repair/gnmi/test_direct_readings.py::test_readings_that_hang_keep_no_other_switch_waiting`
- **Found by:** an independent test of the clients and connectors

**How it showed.** Nine ToRs were switched off, and 2 s later one in another building. That one paged, though its neighbours had its links down.

**Cause.** Eight readings could be under way at once, a limit that is meant for gnmic. A reading of a switch that has just gone off hangs for 10 s, so none was left for the neighbours.

**Fix.** Without gnmic there is no shared limit. Each switch still has at most two readings under way.
