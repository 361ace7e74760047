# OPS5: One damaged file under `topologies/` fails every query of probes' targets

- **State:** fixed
- **Kind:** lost data
- **Test:** the two tests of a damaged copy in `tests/api/test_old_topologies.py`
- **Found by:** an independent test of the archive, on real processes

**How it showed.** After one flipped bit the runbook's query exited 2, though the ledger had that topology. Nothing mended the file.

**Cause.** A query asked the archive first, and damage raised an error. The archiver never read a file again once it had copied it.

**Fix.** A damaged file counts as a missing one, so the ledger and the machine's own file are tried. If neither has it, only the probes of its time lack their hosts, and the query says so and exits 3.
Every ten minutes the archiver compares the files of the topologies that the ledger still holds, and writes a damaged one again.

**Cost.** Each api node reads those few megabytes every ten minutes.
