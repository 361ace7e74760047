# N621: A sound leaf is paged for one ToR's loss, amid what the pod's policers cut

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/localizer/test_policed_neighbours.py::test_what_the_policers_cut_does_not_make_one_tors_loss_seem_spread_over_its_links`
- **Found by:** running the seeds of [N4](N4.md) again

**How it showed.** In `production:3700011` a ToR lost 5% on its way up, and all ToRs policed IP-in-IP. One of its leaves was paged as a black hole of 8%.

**Cause.** Of the 14 losses that were surely the leaf's by the weighing, 13 lay on the link from that ToR. A whole switch is not named on one link's losses. But some 300 runs that
the policers had cut were each given to it in part, and those made the loss seem spread over all its links.

**Fix.** For random loss, a run that a known policer may have cut counts towards the spread only if it is surely the switch's own. The seed then has no such page. The test fails without
the fix; it supposes the weighing, since none of 144 hand-built cases brought that out by itself.

**Cost.** None known.
