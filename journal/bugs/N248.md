# N248: A sound ToR is paged for two faults in its two leaves

- **State:** open
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/test_claims.py::test_a_tor_is_not_named_for_one_leafs_link_to_it_and_the_whole_of_its_other_leaf`
- **Found by:** an attack on an attempted fix of N123
- **Known issue:** A ToR with two leaves can be paged if one leaf loses on its link to that ToR, and the other begins to lose as much on all its links within the same second.

**How it showed.** One leaf loses 0.1% on its link to a ToR, and 0.1 s later the ToR's other leaf begins to lose 0.1% on all its links down. In two runs of ten on 95707eb the
ToR was paged, as a whole, within 1.2 s. The alert stays.

**Cause,** by reading. The ToR's trial comes first, and its probes are lost alike on both of its links. The other leaf's other links have had too few probes by then to show its
fault, so one fault fits better than two. Nothing weighs the alert again once the leaf's fault is known.

**Not tried.** A switch with two links on a side could wait until each far end has been probed on its other links, as a link's alert does. That would delay the alerts of all such ToRs.
