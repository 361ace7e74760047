# RUN4: `import-netbox` takes a server's oldest VLAN, not its primary address

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/topology/test_netbox_answers.py::test_of_a_servers_vlans_the_primary_is_taken_or_else_the_guess_is_told`

**How it showed.** An independent test of the importers gave a NIC two VLANs. The storage address was taken, with no word.

**Cause.** The primary won only among one interface's addresses.

**Fix.** It wins among all that a port carries. Where none is primary, the choice is told as a guess.
