# N248: A sound ToR is paged for two faults in its two leaves

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/test_claims.py::test_a_tor_is_not_named_for_one_leafs_link_to_it_and_the_whole_of_its_other_leaf`
- **Found by:** an attack on an attempted fix of N123

**How it showed.** One leaf loses 0.1% on its link to a ToR, and 0.1 s later the ToR's other leaf begins to lose 0.1% on all its links down. In two runs of twelve the
ToR was paged, as a whole, within 1.4 s.

**Cause.** The ToR's trial comes first, and its probes are lost alike on both of its links. The other leaf's other links have had too few probes by then to show its
fault, so one fault fits better than two.

**Fix.** Quiet loss that lies on just two links counts against the whole switch only once each far end has had enough probes on its other links to lose eight there, as a link's alert needs
(`proof._are_far_ends_probed`). Where a policer allows too few, 1.5 s of losses will do. The test failed without the fix.

**Cost.** A ToR with two leaves that eats 0.1% was paged after 1.0 s in the mean of six seeds, and not 0.85 s.

**Attempt that failed.** To waive the wait after 40 losses. A trial gathers those in 0.4 s, before its controls have been sent.
