# B-U13: An alert for a bundle names its first member

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/test_several_links.py::test_a_bundle_is_named_whole_at_both_ends_and_its_evidence_lies_on_it`
- **Found by:** a trial as a new user

**How it showed.** A bundle of four paged as "its link with g-leaf1 (Ethernet0)", with no far end.

**Cause.** The graph has a bundle as one port, whose name was its first member's.

**Fix.** `interface` is null for a bundle. `bundle` and `peer_interfaces` list the members at both ends, and the summary says "one of these".
