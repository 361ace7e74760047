# ASK10: `verify` passes a ToR in maintenance that is known to corrupt 5%

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/repair/test_verdicts.py::test_no_tor_link_or_port_passes_while_a_fault_in_maintenance_spares_the_verifications_probes`

**How it showed.** An independent record of clients' requests, on real processes. The ToR was listed as a suspect that waits for maintenance, and 0 of 32,000 probes were lost.

**Cause.** A host answers a probe whose checksum was kept, so only copies show the fault. [CLI2](CLI2.md)'s mend held such a suspect only against a part with an east-west leg.

**Fix.** It counts against every part that has a switch of the suspect's: a ToR, a link or a port too. That also covers a black hole that the verification's flows miss. `untested` names such corruption.

**Cost.** While a switch in maintenance has such a fault, its sound links and ports are `unknown` too, and for some seconds after the repair.
