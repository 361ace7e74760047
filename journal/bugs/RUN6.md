# RUN6: `preflight` passes a mirror that lacks one rule of one class, or one port

- **State:** partly fixed
- **Kind:** wrong answer
- **Test:** `tests/preflight/test_in_the_lab.py::test_so_is_one_that_lacks_it_for_one_class_or_port`; expected to fail: `tests/preflight/test_in_the_lab.py::test_a_port_that_a_mirror_lacks_is_found_without_ip_in_ip`

**How it showed.** An independent test of `preflight` took single filters off Open vSwitch. In four cases of four it asked for no change.

**Cause.** Marks, and probes against replies, were judged apart. Ports were not judged at all.

**Fix.** Both legs are judged for each mark. One probe enters by each port between switches and by the prober's, and replies test the hosts' ports. A port that gives no copy is tried 12 more times. **What remains:** a port cannot be aimed at without IP-in-IP, nor among parallel links. docs/preflight.md says so.

**Cost.** Two more probes for each link.
