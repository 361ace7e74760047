# N921: For up to 4 s after a machine joins, the nodes differ on who is in the cluster, and sound switches read `partial`

- **State:** fixed
- **Kind:** late or missed
- **Test:** `tests/cluster/test_newcomer.py`
- **Found by:** tracing [N920](N920.md)

**How it showed.** In the scenario of `tests/lab/test_fleet.py`, switches read `mirror_lossy`, and two ToRs `not_probed`, up to 4 s after the new machine's nodes had started, and at times until 11 s after the machine had.

**Cause.** A node learnt of a newcomer only when it next read the ledger's list of members, every 4 s and each at its own moment. Until all had, the probers differed on who had which racks, and the analyzers on who was to get a batch's copies.

**Fix.** A node that hears from a holder of the cluster's secret whom it does not know reads the list every 0.2 s, until it knows it or for 4 s. The test fails without the fix.

**Cost.** Up to twenty more reads of the ledger by each node, once for each newcomer.
