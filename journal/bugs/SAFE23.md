# SAFE23: No bundle passes `verify` if counters are dated by their last change

- **State:** fixed
- **Kind:** late or missed
- **Test:** `tests/repair/gnmi/test_state.py::test_a_counter_that_is_dated_by_its_last_change_holds_as_of_the_newest_in_its_container`

**How it showed.** An independent test with inputs from real gear dated counters as EOS does. An FCS count that stayed at 0 had one old sample for ever.

**Cause.** Each counter needed its own timestamp to advance.

**Fix.** A switch samples the counters of one container together, so each holds as of the newest of them.

**Cost.** None. A quiet counter in a container where none moves is still unknown.
