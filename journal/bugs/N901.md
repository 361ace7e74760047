# N901: A switch that was off and comes back dead is not paged while its twin is dead

- **State:** fixed
- **Kind:** late or missed
- **Test:** `tests/lab/sim/test_off_across_a_restart.py::test_a_switch_that_comes_back_dead_beside_its_dead_twin_while_it_is_watched_is_paged`
- **Found by:** a control for [N900](N900.md), in the simulator

**How it showed.** Of three borders one was off and one dead. The first came back dead, and still read `out_of_service` 12 s later.

**Cause.** Beside a loud fault, routed deaths do not count against a link that is shut (`Links._odds`). That keeps a switch that is off from being paged: see [L19](L19.md).

**What failed.** [N900](N900.md) lets them count for 3 s after a restart. Over 9 s the odds against a switch that was only off already wandered towards dead, so counting them always would risk false pages.

**Fix.** Beside a dead twin the routed deaths go on being counted (`evidence/twins.py`). If they are too many for one dead switch, the other's links may read as dead again. It was paged 2.3 to 3.8 s after its return, in 3 runs of 3.
