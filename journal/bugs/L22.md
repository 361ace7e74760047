# L22: No `hosts_silent` for a dead rack

- **State:** fixed
- **Kind:** late or missed
- **Test:** `tests/lab/sim/test_what_is_told.py::test_racks_that_are_off_or_silent_get_their_notices_while_the_probers_fail_in_turn`

See [L23](L23.md), which gives the same symptom. The run in which this was seen was not traced.
