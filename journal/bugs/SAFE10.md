# SAFE10: A leaf reads healthy over new server ports that nobody watches

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/test_changing_topology.py::test_a_leaf_that_gets_its_first_servers_is_not_healthy_until_a_decider_tests_their_ports`
- **Found by:** an independent test of the localizer, on real processes

**How it showed.** A leaf got its first four servers by `topology apply`. Their ports lost 30%, and it read healthy for 32 s.

**Cause.** A decider tests hosts above the racks only at the switches that had some when it began. The comparison of two versions looked only at the racks' NICs.

**Fix.** A switch that gains its first such host, or loses its last, is not judged by the old decider, and a successor begins at once.

**Cost.** That switch is `partial` for 12 s.
