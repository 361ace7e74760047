# RUN6: `preflight` passes a mirror that lacks one rule of one class, or one port

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/preflight/test_in_the_lab.py::test_a_mirror_that_lacks_a_rule_for_one_class_or_port_is_found`, `tests/preflight/test_in_the_lab.py::test_a_port_that_a_mirror_lacks_is_not_passed_without_ip_in_ip`

**How it showed.** An independent test of `preflight` took single filters off Open vSwitch. In four cases of four it asked for no change.

**Cause.** Marks, and probes against replies, were judged apart. Ports were not judged at all.

**Fix.** Both legs are judged for each mark. One probe enters by each port between switches and by the prober's, and replies test the hosts' ports. A port that gives no copy is tried 12 more times.
A port cannot be aimed at without IP-in-IP, among parallel links, or on a link that is not probed. Each port at which no copy was seen is listed as `mirror_untested`, and so is a switch that too few replies crossed. The last line then speaks only of what was tested.

**Cost.** Two more probes for each link.
