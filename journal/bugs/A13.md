# A13: One failure to start `hopsight check` ends a node's watch on the topology

- **State:** fixed
- **Kind:** crash or hang
- **Test:** `tests/topology/test_reload_failures.py::test_a_check_that_could_not_be_started_or_hung_is_tried_again`

**How it showed.** That node never took up a new file again.

**Cause.** `TopologyWatch._watch` caught no error.

**Fix.** The check is tried again. (Commit 7e16271.)
