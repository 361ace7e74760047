# I8: A name in the topology can add commands to what `mirror-config` prints

- **State:** fixed
- **Kind:** security
- **Test:** `tests/cli/test_switches.py::test_an_interfaces_name_adds_no_command_and_takes_away_no_filter`, `tests/cli/test_switches.py::test_an_address_adds_no_command_and_takes_away_no_filter`

**How it showed.** An interface's name with a newline and a switch command in it passed `check`, and `--os eos` printed it as
lines. `import-netbox` copies such names as they are. A port with an empty name was silently left unmirrored.

**Cause.** `cli/switches.mirror_config` checked neither names nor addresses.

**Fix.** It checks the topology, and prints only names that are one word. (Commit 13a199e.)
