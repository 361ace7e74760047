# BRP8: A `link_shut` warning never resolves if a switch has no mirror

- **State:** fixed
- **Kind:** other
- **Test:** `tests/repair/test_warnings.py::test_a_shut_link_of_a_switch_without_a_mirror_is_resolved_though_no_traffic_is_seen`
- **Found by:** an independent attempt to break a fix

**How it showed.** The link came back and its notice went, but the warning was renewed without end.

**Cause.** The fix of [SAFE9](SAFE9.md) asked for traffic to be seen, which takes a mirror.

**Fix.** At such a switch, the notice's end counts while the switch is probed.
