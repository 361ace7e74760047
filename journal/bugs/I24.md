# I24: `check` accepted a mark equal to a DSCP, two nodes on one port, and hosts at 0.0.0.0 or 224.0.0.1

- **State:** fixed
- **Kind:** other
- **Test:** `tests/cli/test_careless_commands.py::test_a_mark_must_be_a_value_of_its_own`, and the two after it

**Cause.** There were no such rules.

**Fix.** A `mark` must differ from every `dscp` and every other mark. No device may be in 0/8, 127/8 or 224/4, or at the broadcast address.
`check --config` finds two nodes on one port of one machine, which it knows by the address at which it is reached. It leaves out an api
node with an `advertise` address, which may be a load balancer's. A prober, analyzer, localizer or store that cannot have its port says so in one line.

**A test changed with it.** `tests/lab/network/test_fabric_file.py` draws addresses at random, and one of its seeds gave a host 127.237.141.20, which is
now refused. It passes over such addresses; its seeds, wiring and assertions are the same.
