# ADM1: A changed file undoes a later apply that repeats the last one

- **State:** fixed
- **Kind:** lost data
- **Test:** `tests/ledger/test_confirmed_topology.py::test_a_file_that_was_changed_before_a_repeated_apply_does_not_undo_it`
- **Found by:** an independent test of the operator's tools, on real processes

**How it showed.** A bad file reached the machines. Before the nodes took it up, the good topology was applied again, and confirmed. The nodes then applied the file.

**Cause.** Since [BRD3](BRD3.md), a repeat wrote the same record again. Requests go by the record's revision, but nodes by its content, so they saw no apply.

**Fix.** The record counts its repeats, and a node's history of its file begins anew with each. The seeded model had allowed the file to win in just this case, and no longer does.

**Cost.** A timer that keeps applying one topology now overrules files that change in between.
