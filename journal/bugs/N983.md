# N983: `mirror-config` replaces an ACL that a terminal's log or a paste has hidden

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/cli/test_switches.py::test_a_terminals_log_or_a_pasted_configuration_hides_no_acl`, `tests/cli/test_switches.py::test_a_configuration_that_was_saved_through_the_pager_is_refused`

**How it showed.** With an EOS configuration whose lines ended in CR CR LF, or had lost their indentation, it saw no ACL and no port channel, and said nothing. It printed our ACL, which ends in `permit ip any any`, for every port.

**Cause.** An interface's block ended at the first line that did not begin with a space.

**Fix.** It ends at `!` or the next interface. A file with `--More--` in it is refused.
