# ROLL3: `mirror-config --running` takes a file that is cut short, or another switch's

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/cli/test_switches.py::test_a_running_config_that_is_cut_short_is_refused`, `tests/cli/test_switches.py::test_the_running_config_of_another_switch_is_refused`
- **Found by:** an independent test of the operator's tools

**How it showed.** It exited 0, and its commands for EOS put our ACL in place of one that the file did not show.

**Cause.** Neither the final `end` nor the hostname was read.

**Fix.** An EOS file without `end` is refused. So is a file of either system whose hostname is another switch's of the topology, in any case, and with or without a domain. A hostname that no switch has is accepted, since an inventory may use other names.
