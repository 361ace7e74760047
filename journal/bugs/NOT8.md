# NOT8: A link that drops only large packets is called shut

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/localizer/test_notices.py::test_a_link_that_takes_all_loopbacks_is_not_called_shut_while_routed_probes_cross_it`

**How it showed.** In `loud/large-fleet:63300112`, at a ToR that dropped all of 128 bytes or more on their way up.

**Cause.** Loopbacks died there and routed probes did not, as on a link that routing goes round. Nothing asked whether they crossed it.

**Fix.** No link is called shut that routed probes were seen to cross in the last 3 s.
