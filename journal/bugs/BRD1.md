# BRD1: After a canary was rolled back, the upgrade brings back an old topology

- **State:** fixed
- **Kind:** lost data
- **Test:** `tests/ledger/test_confirmed_topology.py::test_an_upgraded_node_with_a_stale_file_keeps_what_was_watched`
- **Found by:** an independent attempt to break the fix of DAT1, on real processes

**How it showed.** One node was upgraded and put back. Under 0.2.0 the files then gained a ToR, by a change that restarts the nodes. The later upgrade dropped that ToR, and resolved its alert.

**Cause.** The canary had made the record binding, and 0.2.0 left it without a word.

**Fix.** A node that starts also reads the last view. If 0.2.0 wrote that, of a topology which the record does not know, that topology is recorded.

**Cost.** Four more reads at a node's start.
