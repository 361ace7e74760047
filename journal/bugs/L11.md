# L11: A host that has just been switched on is called silent

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/localizer/test_crowding.py::test_a_host_that_has_just_come_on_is_not_called_silent`

**How it showed.** One or two racks in each audit got a false `hosts_silent` notice.

**Cause.** A host that had been off was called silent as soon as probes reached it again, before it had answered.

**Fix.** It is called silent no sooner than any other host. (Commit 05b8937.)

**Cost.** The next audit lacked a `hosts_silent` for a dead rack (L22), and this fix was not ruled out as its cause.
