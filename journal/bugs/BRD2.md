# BRD2: A new file on every machine is never taken up

- **State:** fixed
- **Kind:** lost page
- **Test:** `tests/ledger/test_confirmed_topology.py::test_a_new_file_is_applied_once_it_has_come_with_an_empty_disk_to`
- **Found by:** an independent attempt to break the fix of DAT1, on real processes

**How it showed.** The file came before the ledger's founding, or its last machine got it by being set up anew. A new ToR's loss was not paged.

**Cause.** In the first fix of [DAT1](DAT1.md), a node that remembered nothing never asked for its file, and the others had given up.

**Fix.** Nodes keep waiting for those that lack the file. One that remembers nothing asks for a topology that the cluster has never had, if files gave it the last one, and awaits every configured node.

**Cost.** A machine that is retired during a rollout holds it up until `topology apply`.
