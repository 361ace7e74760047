# N443: A new topology moves a relative archive to the new release's folder

- **State:** fixed
- **Kind:** other
- **Test:** `tests/security/test_switched_folder.py::test_a_node_that_starts_over_for_the_new_topology_keeps_its_archive`
- **Found by:** reading the fix of [N315](N315.md)

**Cause.** An api node starts over for a new topology, and read `archive.path` through the switched link. It found no archive there, so nothing was archived and old outcomes got 503.

**Fix.** The process hands the folder in which it started on to its successor. The test was seen to fail without that. A true restart still looks in the new release, as a store does for
its disk: [the configuration](../../docs/configuration.md) says to make those two paths absolute.
