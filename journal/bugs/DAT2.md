# DAT2: The 1,001st apply undoes them all

- **State:** fixed
- **Kind:** lost data
- **Test:** `tests/ledger/test_confirmed_topology.py`, in which the list holds two
- **Found by:** an independent test of the operator's tools, on real processes

**How it showed.** After 1,000 applied changes the cluster went back to the probers' first file, and an acknowledged alert was resolved while its fault lasted.

**Cause.** The record listed the last 1,000 topologies that it replaced, and any other file counted as a changed one.

**Fix.** That of [DAT1](DAT1.md). The list now only keeps a late copy of an earlier topology from counting as a change.

**Cost.** None measured.
