# RIP4: Under policed mirrors, two bad links down from a leaf page the whole leaf

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/test_policed_fabrics.py::test_a_leaf_is_not_paged_as_a_whole_for_two_of_its_three_links_down`
- **Found by:** an independent test of [shadows](../shadows.md), on real processes. It was never released

**How it showed.** Two of a leaf's three ToRs dropped 0.3% of what came from it. The leaf was paged with no link, in two runs of three.

**Cause.** Two links cost two rare causes, so the whole leaf explained the shadows best. That sighting stood in for the control that nearly all of a switch's links lose.

**Fix.** As for [SHA1](SHA1.md): the marked losses must pass that control themselves. The test fails on two of its three seeds without it. The case was run again only in the simulator.

**It came back** on seed 2, when other changes moved the run: 1 of 31 losses lay on the third link, and that counted as a link that loses. Among 8 or more losses for each link, one no longer does.
