# ASK9: A server's only sound ToR is `safe` to drain, while its other ToR loses what its hosts send

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/repair/test_two_ports.py::test_a_servers_other_tor_is_relied_on_only_if_it_serves_its_hosts`
- **Found by:** an independent test of the clients, on real processes

**Cause.** A ToR counted as a server's other way if its ports were measured at all. A `last_hop_loss` notice for a whole rack names no port, so it took nothing away.

**Fix.** That ToR must be healthy, but for the ports that its notices name.
