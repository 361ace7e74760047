# DECI13: Late copies beside a lossy prober paged sound top switches

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/localizer/test_other_tops.py::test_nor_if_no_copy_shows_where_the_others_were_lost`
- **Found by:** an independent test of the core, on real processes

**How it showed.** Each of two probers dropped 2% of what it sent. Just after all copies had been 0.5 to 2.5 s late, both spines of a building were paged for their links to the prober.

**Cause.** A loss with no copies, on a long route, may lie anywhere and is not weighed. A loopback that turns at the suspect has no such route, so its loss is. In a simulation 350 losses by way of the suspect were weighed, and one by way of its twin, which had had as many probes. The twin seemed spared.

**Fix.** The check of a prober's other links counts the losses that were not weighed too.

**Cost.** While mirrors miss all copies, loss further down can put off a top switch's page.
