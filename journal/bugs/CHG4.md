# CHG4: A changed file, or a change of the probers' links or of the number of cells, restarts the nodes

- **State:** open
- **Kind:** late or missed
- **Test:** `tests/cluster/test_translation.py::test_a_change_of_the_number_of_cells_needs_no_restart`
- **Known issue:** A changed topology file, or an applied change of the probers' links or of the number of cells, restarts the probers, analyzers and localizers. Nothing is watched for those seconds.

**Cause.** A prober's sockets are opened for its links, and cells are held, fenced and published by their numbers. Files reach the machines in any order, with no record of which follows which.

**Not tried.** Letting the first prober apply its changed file once the others have it too; cells that go by name. See [live-topology.md](../live-topology.md).
