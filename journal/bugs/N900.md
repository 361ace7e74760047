# N900: After a restart, a switch that was switched off long before is paged if its twin is dead

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/test_off_across_a_restart.py::test_after_a_restart_a_switch_is_still_known_to_be_off_and_only_its_twin_is_paged`, `tests/lab/sim/test_off_across_a_restart.py::test_one_that_comes_back_dead_in_the_gap_is_paged`
- **Found by:** a tester of the core, on real processes

**How it showed.** One of three spines or borders was switched off, and another died 10 s later and was paged. Then the analyzers restarted, or the stores had no quorum for 7 s.
The one that was off got a critical page, and once three sound spines did.

**Cause.** Shut is told from dead by which link stopped first, and only the localizer's memory held that. To a new one both had stopped as it began.

**Fix.** A localizer that has never reached some switch above the racks reads the last view, standbys too (`Localizer._look_back`). Links to a switch that was `out_of_service` there
start as shut, and as having stopped first (`Links.take_over`). For 3 s the routed probes may still show them dead, even beside a dead twin, since the switch may have come back dead in the gap.

**What failed.** Without those 3 s, one that came back dead in the gap beside its dead twin was not paged. With 9 s, the odds against one that was only off wandered a third of the way to dead or more.

**Cost.** One more read of the ledger at such a start. No format changes. The simulator did not show the false page itself, so the first test checks that the switch is still known to be off.

**What is left.** [N901](N901.md) and [N902](N902.md).
