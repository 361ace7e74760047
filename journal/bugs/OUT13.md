# OUT13: At an api node that starts just after probing resumes, `between` is clear for a host that is off

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/repair/test_gaps.py::test_between_is_not_clear_at_an_api_node_that_starts_just_after_a_pause`

**How it showed.** On real processes, with one host off throughout, both api nodes were restarted as a pause, a rack's exclusion and the host's exclusion ended. Each time `between` read `clear`, for up to 2 s.

**Cause.** [OUT9](OUT9.md)'s fix needs the api node to have seen the control end.

**Fix.** A node that starts, or was away, reads the changes that it has missed. If one ended a control in the last minute, it does for 10 s as it would after a pause.
