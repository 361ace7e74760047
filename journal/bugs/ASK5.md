# ASK5: `verify` passes a server that is bonded to one ToR

- **State:** partly fixed
- **Kind:** wrong answer
- **Test:** `tests/api/repair/test_servers_ports.py::test_a_bond_to_one_tor_never_passes`

**How it showed.** An independent record of clients' requests. No probe had shown that the changed cable was used.

**Cause.** A bond was known by its two NICs, and a bond to one ToR is one NIC.

**Fix.** The fabric keeps only the bond's name, and a new field would change every topology's fingerprint. So it is known by that name: its members', or a usual name of a port channel. **What remains:** a bond that `bundles` gives another name still passes.

**Cost.** A ToR with such servers no longer passes as a whole.
