# M1: A line chip that drops on both of its sides is never alerted

- **State:** fixed
- **Kind:** late or missed
- **Test:** `tests/localizer/test_loud_faults.py::test_a_chip_with_ports_on_both_sides_is_one_fault`, `tests/lab/sim/days/test_days.py::test_a_random_scenario_keeps_the_promises[border-dies]`

**How it showed.** 25% loss, with the copies, on one chip of a spine. On real processes there was no alert and no suspect in 4 of
4 runs, while three quarters of the fleet read `loss_not_located` (O1).

**Cause.** `places.py` knew a chip's ports on one side only, so each half of the loss was put on the neighbours there.
`weigh._unnamed_rate_of` also left chips out.

**Fix.** A whole chip is a place where a fault can be. In the simulator both cases are alerted in about 0.5 s. (Commit 0834cbe.)
