# CHG4: A change of the probers' links or of the number of cells restarts the nodes

- **State:** partly fixed
- **Kind:** late or missed
- **Test:** `tests/cluster/test_translation.py::test_a_change_of_the_number_of_cells_needs_no_restart`
- **Known issue:** A change of the probers' links, of the number of cells or levels, or of the switches' order restarts the probers, analyzers and localizers. Nothing is watched for those seconds.

**Cause.** A prober's sockets are opened for its links, and cells are held, fenced and published by their numbers.

**Fixed.** A changed file restarted them too. The first prober now applies it, once the others have it.

So did any change of the switches' order, as when someone moves one entry of the file. The fewest switches that are out of order now count as removed and added again, if they are at most a tenth.
`tests/lab/sim/test_changing_topology.py::test_a_faulty_tor_that_moves_to_the_end_of_the_file_keeps_its_alert_and_the_others_stay_watched`

**Not built.** At 12,000 switches the number of cells changes once for every 2,000 or so that are added. Two designs were thought through:

- *Cells that come and go while nodes run.* The holders, the placement, the fence and the settings that nodes compare all hold the number. And a decider above the pods tells its faults only to the cells of its own version,
  so for 12 s a new cell would not know of a faulty spine. That could give a false page, which is worse than the restart.
- *Keeping the number, and letting the cells grow.* Every reader of a view would need that number besides the topology. It only puts the restart off, since a fleet that has grown so much needs more localizers.

A prober's new link needs a new interface in its configuration, and so a restart of that prober in any case. See [live-topology.md](../live-topology.md).

**With a hung prober.** The localizers wait up to 10 s for a prober that has only fallen silent, before they leave the old topology. On four cores, a loss of 5% that began 1.5 s after such a change was paged after 11.2 and 9.0 s.
With that prober killed it took 9.2 s, and with none failed 9.4 s. The wait stays, since a node cannot go back to the topology that it has left.
