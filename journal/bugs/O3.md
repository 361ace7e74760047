# O3: A leaf is paged for its link to a lossy ToR, and stays faulty beside the ToR's own alert

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/localizer/alerts/test_explained_alert.py::test_a_links_alert_ends_when_its_far_end_is_alerted_for_the_same_losses`, `tests/localizer/test_loud_neighbours.py::test_a_link_is_not_named_while_chance_may_have_spared_its_far_ends_other_links`
- **Found by:** a drill on real processes

**How it showed.** On real processes: `tor-4-1` began to lose 0.1%, and `leaf-4-3` was paged for its link to it. It was not seen again in 30 simulated faults.

**Cause.** By reading, chance: the far end counts as clear once five losses were due on its other links and none came. Nothing withdrew
the link's alert afterwards.

**Fix.** A link's alert is resolved, with a note, when within 5 s its far end is alerted as a whole for a fault that would have lost the same probes.
For loud faults the first page is prevented too: see [X4](X4.md).

For quiet ones the far end now counts as clear only once eight losses were due on its other links, and more if it has many, since any of them could have been the one.
Five fail to come once in 150 times, which is about what was seen; the new bar is passed by chance about once in 3,000. The test hands the check a link that has won the comparison, and failed
without the fix. The page itself was not made to happen again, in 1,500 hand-built cases either; [N132](N132.md) is one way in which that comparison could err.

**Cost.** A quiet fault on one link needs about twice the probes on its far end's other links.
