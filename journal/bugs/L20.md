# L20: A false `link_shut`

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/localizer/test_notices.py::test_a_link_is_not_called_shut_in_the_moment_that_a_dead_switch_returns`, `tests/localizer/test_notices.py::test_a_link_that_was_hardly_tried_is_not_called_shut`

**How it showed.** Once in an audit on too few cores, and for a second at two borders in `production:2600013`, as a dead spine came back.

**Causes.** In that seed, some of the dead switch's links had been taken for shut. Once loopbacks passed its other links, those got the notice before
they had been tried again.

And the notice asked only for two deaths 3 s apart with no loopback passing between them. A prober that is short of CPU sheds the tests of a link,
so none need have been sent. This was found by reading, and fits the audit's run, which cannot be replayed to make sure.

**Fix.** A link's notice waits for at least 3 s after either end was last known to lose most of its probes. And loopbacks must have died on it in eight
reviews since one last passed; a shut link that is tested as ordered has about twice as many by then. The second test failed without that.

**Cost.** A shut link's notice is late while its tests are shed.
