# CHG1: A change of topology restarts the probers, analyzers and localizers

- **State:** fixed
- **Kind:** late or missed
- **Test:** `tests/topology/test_applying.py::test_a_change_to_one_host_restarts_no_prober`

**Cause.** Switches, ports and NICs are numbered by their positions, so one host renumbers the rest.

**Fix.** Nodes hold several versions and translate between them: see [live-topology.md](../live-topology.md). What still restarts them is [CHG4](CHG4.md).
