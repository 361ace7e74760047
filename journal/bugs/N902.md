# N902: If one switch goes off and its twin dies within one gap of hopsight's own, they cannot be told apart

- **State:** open
- **Kind:** late or missed
- **Test:** `tests/lab/sim/test_off_across_a_restart.py::test_where_one_goes_off_and_the_other_dies_within_the_gap_the_dead_one_is_paged`
- **Found by:** a control for [N900](N900.md), in the simulator
- **Known issue:** If a switch is switched off while the analyzers restart or the stores have no quorum, or up to about 5 s before, and another that shares its traffic is dead by then or dies in that gap, the dead one may not be paged, or the one that is off may be. Put a switch in maintenance before switching it off.

**How it showed.** Of three borders, one went off and one died during a restart of 1 s. Neither was paged in 19 s.

**Cause.** No view says yet that the switch is `out_of_service`, so [N900](N900.md)'s fix has nothing to go by. To the new localizer both stopped in the same moment, which is [L19](L19.md).
The false page is inferred from N900's runs, and was not seen in this one.

**What is left.** As in L19. No fix was tried.
