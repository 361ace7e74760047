# ASK5: `verify` passes a server that is bonded to one ToR

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/repair/test_servers_ports.py::test_a_bond_to_one_tor_never_passes`

**How it showed.** An independent record of clients' requests. No probe had shown that the changed cable was used.

**Cause.** A bond was known by its two NICs, and a bond to one ToR is one NIC.

**Fix.** The fabric keeps only the bond's name, and a new field would change every topology's fingerprint. A list of the usual names of port channels let a bundle called `to-storage` pass. So a server's interface now counts as a bond unless it is named as switches name a single port. A file that calls a bundle `Ethernet4` is believed.

**Cost.** A ToR with such servers no longer passes as a whole. Nor does a single port whose name has none of the usual forms.
