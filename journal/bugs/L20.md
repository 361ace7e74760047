# L20: A false `link_shut`

- **State:** partly fixed
- **Kind:** wrong answer
- **Test:** `tests/localizer/test_notices.py::test_a_link_is_not_called_shut_in_the_moment_that_a_dead_switch_returns`
- **Known issue:** A false `link_shut` notice was once seen on a machine short of cores; one cause has been mended, which may not be that one.

**How it showed.** Once in an audit on too few cores, and for a second at two borders in `production:2600013`, as a dead spine came back.

**Cause,** in that seed. Some of the dead switch's links had been taken for shut. Once loopbacks passed its other links, those got the notice before
they had been tried again.

**Fix.** A link's notice waits for at least 3 s after either end was last known to lose most of its probes. Whether the audit's had the same cause is not known.
