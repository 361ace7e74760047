# OPS7: `preflight` passes a network that drops a class, or mirrors none of it

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/preflight/test_in_the_lab.py::test_a_spine_that_drops_one_class_or_size_is_found_though_probes_to_hosts_get_round_it`, `::test_a_mirror_that_lacks_one_rule_is_found`

**How it showed.** An independent test planted mistakes in the Linux Clos. `preflight` exited 0 for a ToR that dropped DSCP 26, a spine that lacked the rule for one mark or for replies, and once for a spine that dropped all large packets.

**Cause.** Only the first class's `dscp` was sent. Any copy counted as a working mirror. A lost probe to a host was tried again on another path.

**Fix.** Each host gets every class's `dscp`. Each link gets a large, pinned probe of every DSCP. Each mirror must copy every mark, and both probes and replies.

**Cost.** More probes: two for each link and class, and up to 24 for each small rack and class.
