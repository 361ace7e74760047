# DAT3: After an upgrade from 5743450, old outcomes lose their host, ToR and hops

- **State:** fixed
- **Kind:** lost data
- **Test:** `tests/upgrade/test_stored_plans.py`, `tests/ledger/test_unstored_topology.py`
- **Found by:** an independent test of the operator's tools, on real processes

**How it showed.** With an empty rack in an unchanged file, `query` and `trace` no longer knew where old probes had gone.

**Cause.** That release stored no topology, so its plans were read by building the file again. Today's code also probes empty racks and hosts above the racks, and so numbers such a file differently.

**Fix.** `topology/unstored.py` keeps that release's numbering as a stored format, and each plan's fingerprint proves the result. The first upgraded node stores it, so the file may then change. Later releases store their own tables.
Plans that both releases made on each of their 19 sample topologies now name the same hosts and hops.

**Cost.** The first upgraded node parses its file once more. A file that was replaced before the upgrade cannot be brought back.
