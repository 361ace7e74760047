# UI14: The lab begins a fault on a link that no packet can meet

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/lab/network/test_processes.py::test_a_fault_that_is_injected_on_one_link_drops_packets_there_or_is_refused`

**How it showed.** A fault on a leaf's link to a ToR, going down, was "Begun" and dropped nothing. A peer that was no neighbour was accepted.

**Cause.** The stage defaults to ingress, and packets going down leave by that link.

**Fix.** An injected fault gets the stage at which packets of its direction cross its link. One that no packet could meet is refused. Scenario files are read as before.
