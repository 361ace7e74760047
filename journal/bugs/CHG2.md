# CHG2: Analyzers do not follow a minority of the probers, even if no other runs

- **State:** fixed
- **Kind:** late or missed
- **Test:** `tests/ledger/test_confirmed_topology.py`. Since [DAT1](DAT1.md) all nodes run the ledger's topology, and none follows another

**Cause.** Analyzers that start before their own probers would join a stray one, and strand the rest. So they followed only over half, and never an older file.

**Fix.** The longer a node has had no prober, the fewer it follows: over half at once, half after 5 s, and any one after 30 s, whatever its file's date.
It returns to its own topology once as many probers run that, so a stray strands nobody. A localizer that only follows resolves no alert for a switch that the probers' file lacks.

The rule is tested in virtual time. The return was not run on real processes.
