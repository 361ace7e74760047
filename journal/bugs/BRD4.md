# BRD4: An analyzer that returns with its former file before the probers start applies it

- **State:** fixed
- **Kind:** lost data
- **Test:** `tests/ledger/test_confirmed_topology.py::test_a_former_file_that_is_found_at_a_start_needs_every_machine`
- **Found by:** an independent attempt to break the fix of DAT1, on real processes

**How it showed.** The cluster went back to that file, and an open alert was resolved.

**Cause.** The file had changed while the node was down, and only running nodes could object.

**Fix.** A change that is found at a start awaits every configured prober and half of all analyzers, running or not.

**Cost.** After a full stop, a new file waits for every prober to start, or for `topology apply`.
