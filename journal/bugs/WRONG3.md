# WRONG3: Losses that were weighed seconds late cleared a faulty leaf, and paged its ToR's link

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/localizer/test_two_uplinks.py::test_old_losses_do_not_clear_a_leaf_by_links_that_were_probed_then_and_lost_too`
- **Found by:** reading the doubts, after a false page at full size among many faults

**How it showed.** A sound ToR was paged for its link to a leaf that lost 0.5% on all of its links, and was not yet proved. The proof was its trial's first weighing, of losses some seconds old.
That run's probes were not kept, so this is a hole that gives that page, and is not shown to be its cause.

**Cause.** A link's far end is cleared by the probes on its other links, less those links whose losses are put on other faults. The probes were counted at the time of the losses, but those links' share of them at the time of the weighing.
If their trials had ended meanwhile, their losses were left out and their probes were not.

**Fix.** For losses over a second old, the share is also read from those links' own losses, which record how hard each was being probed.
