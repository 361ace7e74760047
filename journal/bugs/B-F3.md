# B-F3: The fleet is blind while only the probers have a new topology

- **State:** fixed
- **Kind:** late or missed
- **Test:** `tests/topology/test_reload.py::test_the_fleet_stays_watched_while_only_the_probers_have_the_new_file_and_the_api_node_needs_none`
- **Found by:** a tester, on real processes

**Cause.** A prober changed as soon as it had the file, and no analyzer could follow it.

**Fix.** Every message says which file its sender has. Probers wait for each other, and for half of the analyzers: see [stored-topologies.md](../stored-topologies.md).

**What is left.** A node that restarts meanwhile starts on its own file.
