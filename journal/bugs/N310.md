# N310: A topology without one prober is refused by running nodes, and taken by one that restarts

- **State:** fixed
- **Kind:** late or missed
- **Test:** `tests/topology/test_reload_failures.py::test_running_nodes_take_up_a_topology_that_has_lost_a_prober_as_one_that_starts_would`, `tests/topology/test_reload_failures.py::test_an_import_does_not_take_a_prober_away_unasked`
- **Found by:** a tester of the clients and connectors

**How it showed.** A dead prober was set `offline` in NetBox, and the importer left it out. When the other prober was restarted it was alone on the
new topology, and hopsight stayed blind.

**Cause.** Running nodes checked a new file against every prober of the configuration, and a node that starts did not. The importer did not count
probers.

**Fix.** Running nodes take up a file that lacks a prober, or a top-level switch that `uplinks` name, and a prober starts with it. The importer takes no prober
away, and gives none a new link, without `--allow-removals`. Both tests fail without the fix.

**Cost.** Such a change in NetBox stops the imports until a person allows it. A file with a top-level switch that `uplinks` lack is still refused by running
nodes only: docs/topology.md says so.
