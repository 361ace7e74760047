# N977: With gaps in its copies, a ToR's 0.1% gets only a warning

- **State:** open
- **Kind:** late or missed
- **Test:** `tests/lab/sim/test_stutters.py::test_tors_whose_copies_a_stuttering_analyzer_has_no_room_for_are_alerted_in_time`
- **Known issue:** While most of a ToR's copies are lost, 0.1% loss there may be read as half of that, and get a warning where a page is due.

**How it showed.** In the full test run, with the test unchanged. Two of its three ToRs are paged. The third gets a warning at 0.051%.

**Cause.** Not traced. The test passed at `5743450`, and it is not known whether a change of rules or of the draws made it fail.
