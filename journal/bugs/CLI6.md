# CLI6: An api node that comes back with its clock ahead deletes a maintenance while the other is paused

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/ledger/test_countdown.py::test_a_node_that_comes_back_with_its_clock_ahead_does_not_end_maintenance_early`
- **Found by:** an independent test of the clients, on real processes

**How it showed.** A node restarted 20 minutes ahead. A maintenance of 15 minutes was gone after 10 s.

**Cause.** A node that seemed alone took the time since its last note from its wall clock. [BRP7](BRP7.md) had mended only a node with no note.

**Fix.** The countdown uses no wall clock. A note has its machine's boot ID and monotonic time, which tell the gap exactly until that machine reboots. The wait to see whether a node is alone is gone.

**Cost.** If every api node's machine reboots at once, a maintenance that outlasts that is longer by the time for which none ran.
