# LEDG3: A topology that is applied during an upgrade is not used, and then blinds the fleet

- **State:** fixed
- **Kind:** late or missed
- **Test:** `tests/api/test_mixed_releases.py`
- **Found by:** an independent test of the operator's tools

**How it showed.** The api nodes were upgraded from `ebbdb235`, and one server was added to a fleet with a peer link. No node took the change. Once the probers were upgraded, every switch read `unobserved`.

**Cause.** The new api node stored columns that the old nodes drop. Those got another fingerprint, and took the topology for missing. An upgraded prober started on it all the same.

**Fix.** Each node tells which form of topology it reads, and `apply` looks at the ledger's last views (`cluster/readable.py`). While a node is behind, a topology that it could not probe is refused with 409.
One that only lists more unprobed ports or addresses is stored without those lists, as the old release stored it, and its note says to apply it again. Drain checks that need the lists say `unknown` meanwhile.

Refusing those too was the first plan. But then no fleet with a peer link could add a server during its upgrade.

**Cost.** Nodes of `ce5227de` tell no form. Unless the topology that they watch already has a newer column or shape, they count as behind, so a first mirror limit or IPv6 must wait for the end of the upgrade.
