# N892: After a restart, a black hole's alert is updated to `loss`

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/test_failures.py::test_a_black_hole_is_still_called_one_after_a_restart`, `tests/lab/sim/test_failures.py::test_a_black_hole_that_turned_into_other_loss_during_a_restart_is_no_longer_called_one`
- **Found by:** a tester of the core

**How it showed.** A leaf black-holed 0.3% of flows. After the analyzers restarted its alert was updated to `loss`, twice with the false direction `across`, and back again 2 to 16 s later.

**Cause.** The new localizer had seen no repeats yet, and took that for loss at random.

**Fix.** A localizer takes back another's `blackhole` only once its own repeats speak against one: most survive, or several are lost in part.

**Cost.** A black hole that turns into other loss during a restart keeps its kind for a few seconds more.
