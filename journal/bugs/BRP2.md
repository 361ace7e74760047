# BRP2: SONiC's undo takes ports off a table that nobody widened

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/cli/test_switches.py::test_one_that_only_looks_so_keeps_its_ports`

**How it showed.** An independent attempt to break [LEAK1](LEAK1.md)'s fix took a server out of the topology. The operator's table then ended with our ports, and the undo took them off.

**Cause.** A widening by 0.2.0 was recognised by the order of the ports alone.

**Fix.** Rules that we now put in the operator's table say in their names that it was left as it was. Only 0.2.0's rules are guessed about, and that guess is told.
