# CHG4: A change of the probers' links or of the number of cells restarts the nodes

- **State:** partly fixed
- **Kind:** late or missed
- **Test:** `tests/cluster/test_translation.py::test_a_change_of_the_number_of_cells_needs_no_restart`
- **Known issue:** A change of the probers' links, of the number of cells or levels, or of the switches' order restarts the probers, analyzers and localizers. Nothing is watched for those seconds.

**Cause.** A prober's sockets are opened for its links, and cells are held, fenced and published by their numbers.

**Fixed.** A changed file restarted them too. The first prober now applies it, once the others have it.

**Not tried.** Cells that go by name. At 12,000 switches the number of cells changes once for every 2,000 or so that are added. A prober's new link needs a new interface in its configuration,
and so a restart of that prober in any case. See [live-topology.md](../live-topology.md).
