# N252: A false `link_shut` as a ToR that lost everything recovers

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/localizer/test_notices.py::test_the_last_link_to_be_tried_of_a_switch_that_nothing_could_reach_is_not_called_shut`
- **Found by:** a sweep of new seeds

**How it showed.** In `production:4300000` a ToR eats all that goes up, with its copies, and its links read as shut. When that ended, one had the notice for half a second.

**Cause.** That of [L20](L20.md), for a switch whose fault had not been proved: its other links were tried again first.

**Fix.** The notice also waits 3 s after no loopback could reach the far end. The test failed without the fix.

**Cost.** A link that stays shut when its switch comes back gets its notice 3 s later.
