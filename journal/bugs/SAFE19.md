# SAFE19: A drain onto a link where a pause begins is `safe`

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/repair/test_unknown_parts.py::test_a_link_at_which_a_pause_may_begin_is_no_path`

**How it showed.** An independent test of the clients and connectors drained a rack's other uplink while hopsight named the pause.

**Cause.** The drain check did not read the pauses.

**Fix.** A link or port at which a pause begins, or may, counts as faulty, as a congested one does.

**Cost.** None.
