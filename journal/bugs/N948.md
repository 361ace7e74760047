# N948: A sound ToR is paged for the replies that its leaf's dead uplink takes

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/test_below_a_dead_link.py`
- **Found by:** a sweep of new seeds

**How it showed.** In `links:6800000` a leaf's link to a spine dropped everything, with its copies, and was rightly paged. A second later a ToR below it that ends no IP-in-IP was paged for 35% on its link to that leaf.

**Cause.** A third of the replies that went up to that leaf were last seen at the ToR. The known fault explained none of them, since no copy shows which spine a reply was bound for.
At other ToRs loopbacks show that the link is sound.

**Fix.** Such replies prove nothing while the next switch's bad uplinks could take about that share (`inference/onward.py`). That rule has since been deleted: see [doubts.md](../doubts.md).
