# OUT7: A notice is resolved at Alertmanager when its rack is excluded

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/repair/test_warnings.py::test_a_warning_is_not_resolved_for_want_of_probes`

**How it showed.** On real processes, `hosts_off` was resolved 1 s after `probing exclude`, and `link_shut` after 19 s. Both were still true.

**Fix.** A switch that is `excluded`, `resuming` or `not_probed` is out of sight too, and not only one that is `blind`. It was not run again on real processes.
