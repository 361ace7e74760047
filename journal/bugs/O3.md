# O3: A leaf is paged for its link to a lossy ToR, and stays faulty beside the ToR's own alert

- **State:** partly fixed
- **Kind:** wrong answer
- **Test:** `tests/localizer/test_explained_alert.py::test_a_links_alert_ends_when_its_far_end_is_alerted_for_the_same_losses`
- **Known issue:** Rarely (once in 282 alerts) a switch's quiet loss is first paged as one of its links, from the sound end; that alert is resolved with a note when the switch itself is alerted.

**How it showed.** On real processes: `tor-4-1` began to lose 0.1%, and `leaf-4-3` was paged for its link to it. It was not seen again in 30 simulated faults.

**Cause.** By reading, chance: the far end counts as clear once five losses were due on its other links and none came. Nothing withdrew
the link's alert afterwards.

**Fix.** A link's alert is resolved, with a note, when within 5 s its far end is alerted as a whole for a fault that would have lost the same probes.
For loud faults the first page is prevented too: see [X4](X4.md). For quiet ones it is not; it has no test, since it could not be made to happen.
