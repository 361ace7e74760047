# N977: With gaps in its copies, a ToR's 0.1% gets only a warning

- **State:** fixed
- **Kind:** late or missed
- **Test:** `tests/lab/sim/test_stutters.py::test_tors_whose_copies_a_stuttering_analyzer_has_no_room_for_are_alerted_in_time`

**How it showed.** In the full test run, with the test unchanged. Two of its three ToRs are paged. The third gets a warning at 0.051%.

**Cause.** Three things. A mirror's first gap was taken for its end, so all probes were counted meanwhile. In later gaps a sixteenth of them were. And what the fault took in the gaps seemed eaten,
which fitted best and could not be proved, so the count began again.

**Fix.** The count begins again after a first gap, next to no probe counts in a gap, and a proved fault is weighed as itself while its mirror flickers.
On the test's seed and two new ones, the second alone paged 8 of 9 ToRs in time, with the first 7, and all three 9. That is too few to rank them.
