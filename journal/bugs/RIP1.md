# RIP1: Shadows for the ToR of an empty rack raise an exception in the localizer

- **State:** fixed
- **Kind:** crash or hang
- **Test:** `tests/lab/sim/test_fabric_files.py::test_quiet_loss_at_an_empty_racks_tor_is_paged_behind_policed_mirrors`
- **Found by:** an independent test of [shadows](../shadows.md), in the simulator. It was never released

**How it showed.** With `empty-rack.yaml`, every mirror policed, and 0.2% loss at the empty rack's ToR, ordering probes raised an `IndexError`.

**Cause.** The shadows that go round a suspect chose one of its lower ports, and that ToR has none.

**Fix.** They choose among the links that a side has, and do without if it has none. Each of the twelve topology files in `drills/topologies/` was then simulated with policed mirrors and two faults, with no exception and nothing false.
