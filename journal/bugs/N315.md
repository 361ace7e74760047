# N315: A revoked token works on if the configuration is in a linked folder that was switched

- **State:** fixed
- **Kind:** security
- **Test:** `tests/security/test_switched_folder.py::test_a_running_node_reads_the_new_tokens_and_topology_and_keeps_its_disk`
- **Found by:** a tester of the operator's tools

**How it showed.** With `/etc/hopsight` a link to one release's folder and then to the next, `keys revoke` succeeded and the token still got 200.

**Cause.** Relative paths were resolved once, so a running node watched the old folder.

**Fix.** The paths of the topology and of `security` now go through the link each time. A node's disk and the archive stay where they were at its
start. The test fails without the fix.
