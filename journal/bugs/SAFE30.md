# SAFE30: An empty rack's ToR that is off stops every drain above it from being `safe`, even in maintenance

- **State:** partly fixed
- **Kind:** late or missed
- **Test:** `tests/repair/test_unknown_parts.py::test_an_empty_rack_that_gnmi_shows_to_be_off_holds_up_no_drain`
- **Found by:** an independent test of the fix of [SAFE12](SAFE12.md), which caused it. No release had it

**How it showed.** Four spines had three racks with servers, and a spare rack that was switched off. Every drain of a spine was `unknown` until that rack was removed from the topology.

**Cause.** A switch with no listed host may be a border leaf, so a drain must be seen to leave it its paths. The links of one that is off are never seen to work.

**Fix.** Its links need not be seen to work if it passes no probe, and gNMI has shown since the question that every neighbour has its ports to it down. By the topology it must still keep its share of paths.

**A first fix was wrong.** It took maintenance for that evidence. But a border leaf that has lost its mirror and ends no IP-in-IP gives the same packets as one that is off, and still carries traffic over links of which nothing is known. That gave a false `safe` ([SAFE12](SAFE12.md)).

**What is left.** Without gNMI such a drain is `unknown`, and the answer says to remove the rack from the topology. No probe can do better, and a wrong answer is worse than none.
