# N508: An alert is resolved when its ToR's hosts are taken out of the topology

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/topology/test_reload.py::test_an_alert_stays_open_when_the_topology_puts_its_tor_where_it_is_not_probed`. An empty rack is now probed, so it leaves the ToR out in another way
- **Found by:** a tester of the core

**How it showed.** The ToR still lost 1%, and the note said that the topology no longer had it.

**Cause.** Only the switches that are probed were counted as being in the topology.

**Fix.** A switch that is left out keeps its alert, until it is probed again or removed. The test fails without the fix.
