# I25: `check` said that a switch with hosts of its own leads to no rack with a host

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/cli/test_careless_commands.py::test_a_switch_with_hosts_at_another_level_is_not_said_to_have_none`

**Cause.** Only hosts at the level of most racks are probed, and every switch that was left out got the same sentence.

**Fix.** A switch that is left out and has hosts gets its own: they are at another level, and are not tested.
