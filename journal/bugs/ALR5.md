# ALR5: Sound ToRs are paged for a faulty leaf that has left the topology

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/test_unlisted_switch.py::test_an_unlisted_switchs_neighbours_are_not_named_while_the_mirrors_miss_many_copies`, `test_an_unlisted_switchs_neighbours_are_not_named_beside_a_listed_leaf_with_no_mirror`
- **Found by:** an independent test of the localizer, on real processes

**How it showed.** A leaf that lost 2% was taken out of the topology, and went on forwarding. Its ToRs were paged in 7 of 8 runs on busy cores, and in none of 2 on idle ones. The simulator showed it with 30% of the copies lost, and with an analyzer paused for 0.4 s every 3 s.

**Cause.** The sign of an unlisted switch is that the rest of a long run left no copy at any listed one ([N423](N423.md)). It was not believed once any of their mirrors had missed a quarter of its copies, and the loss then counted against the ToR. A busy analyzer does that.

**Fix.** The sign now holds for as long as those mirrors are relied on at all, up to 60% missed. A dozen copies in a row are not missed by chance.

**Cost.** Beside a mirror that misses 25 to 60%, fewer of a real fault's losses count as sure.

**Second fix.** With no mirror at one listed leaf, or 62% of all copies lost, the pod's ToRs were still paged. The threshold is gone. A switch's own fault also takes probes of the long runs that are seen to go on, as often as the mirrors allow. If it has under half as many of those, the others do not count.
