# N351: An alert is updated to a rate that its fault never had, just after the fault ends

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/localizer/alerts/test_rise_to_critical.py::test_the_last_losses_of_a_fault_that_has_ended_are_not_told_as_a_fall`
- **Found by:** the tests of the simulator, once other fixes had shifted its random draws

**How it showed.** On `ff56b14`, `test_a_fault_is_told_once_and_truly[nearly all is lost before the first copy]` failed with seed 2. A border lost 94% until 6 s, and at 6.4 s
its alert was updated to 4.6%. The wire's record bore out none of that update's probes.

**Cause.** A fall must show in two counts. But news of the last losses came after the second count had begun, so both ran on past the fault's end.
The probes were the fault's own: sent 2 to 7 ms after its end, they still met it in the simulator, whose record stops at the scenario's end.

**Fix.** A fall is told only if probes are still being lost half a second after it first showed. The test failed without the fix.

**Cost.** A real fall is told up to a second later. The simulator's record still leaves out those few milliseconds.
