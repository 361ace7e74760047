# B-U4: A host with one dead port of eight is called off

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/test_host_ports.py::test_a_host_with_one_dead_port_of_eight_is_not_off_and_the_port_is_named`
- **Found by:** a trial as a new user

**Cause.** Each silent NIC was taken for a silent host, and shown under "Not a network fault".

**Fix.** A host's NICs are compared. If another answers, the notice is `host_port_silent`, and names the port. A port that is not being probed says nothing either way.
