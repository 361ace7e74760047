# WRONG4: A sound leaf was paged for the losses of three ToRs below it

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/localizer/test_links_beside.py::test_a_leaf_is_not_named_for_losses_on_only_three_of_its_many_links`
- **Found by:** reading the doubts, after a false page at full size among many faults

**How it showed.** Three ToRs of a pod lost 0.5% on the way up, and were not yet proved. Their leaf was paged at its trial's first weighing, when few probes had crossed its other links.
That run's probes were not kept, so this is a hole that gives that page, and is not shown to be its cause.

**Cause.** Losses on three links were taken for the whole switch's, since they would otherwise take three faults. They had to show on most links only once there were three for each link, which is 150 in a pod of 50 ToRs.

**Fix.** They must also lie on a quarter as many links as there are losses, or on a quarter of all the links. That asks nothing new of a side with under 12 links.

**Cost.** None was seen: 12 pages for leaves and spines with 20 or 32 links came at the same times. It has not run at full size.
