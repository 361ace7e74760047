# ALR4: A drained link is paged in place of a dead member of another bundle

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/test_bundles.py::test_a_dead_member_is_not_put_on_the_drained_bundle_beside_it`

**How it showed.** In an independent test on real processes, one of a ToR's two bundles was drained, and then a member of the other died. The sound leaf at the drained one was paged.

**Cause.** Replies that vanished at the ToR were counted against the only uplink that stopped loopbacks. But loopbacks clear just one member of the other. The drained link so came to read as dead.

**Fix.** Beside a bundle, such runs count only if routed probes also die on the links that stopped together with this one (`other_ways.dying_elsewhere`). And where every other link is shut, the lost runs are put on the one that is left.

**A mistake on the way.** Loopbacks that are routed home were at first left out of all that concerns shut links, though their way down is pinned. On real processes some died on the drained link, and got it paged.

**The page that was still missed.** The dead member then got no page in one run of three on real processes, and on 1 of 17 simulated seeds. Its fault spares pinned loopbacks, but the controls over the leaf's other link were pinned.
So nothing ruled out that the leaf loses such probes on all its links, unless another trial happened to send some. Those controls now spread over the members too, and that seed's page comes after 2.8 s.

**Cost.** The page takes 3 to 5 s in the simulator, since the shut link is first given time to show that it is dead.

**A variation paged the sound leaf again.** The member dropped probes on their way down, with the leaf's copy. They vanished at a spine, where the drained leaf lacked its share because routing sent it none, so the count put them on it.
A count now puts nothing on a switch whose way down to that rack is shut (`tests/lab/sim/test_bundles.py::test_what_a_leaf_eats_is_not_put_on_its_twin_whose_bundle_to_that_tor_is_drained`).
