# DAT1: A failed machine takes the cluster back to another's old topology file

- **State:** fixed
- **Kind:** lost data
- **Test:** `tests/ledger/test_confirmed_topology.py`, `tests/topology/test_applying.py::test_the_only_prober_or_analyzer_restarts_with_a_file_that_no_other_has`
- **Found by:** an independent test of the operator's tools, on real processes

**How it showed.** A machine was down while the file changed, and came back with the old one. When the other machine failed, the cluster went back to that file. A new ToR's 1% loss was neither paged nor `unobserved`.

**Cause.** The first prober applied whichever file all running nodes had. It could not tell a rollback from a stale file. Analyzers also followed any prober that restarted with another file.

**Fix.** The ledger's record alone says what runs, and a file counts only when a node sees it change: see [held-topology.md](../held-topology.md). That also ends the case of a prober that starts with a stale file before it hears the others.

**Cost.** A changed file is applied 3 to 5 s later than before.
