# READ1: Behind tightly policed mirrors, a leaf's loss gives false `last_hop_loss` notices

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/localizer/test_notices.py::test_replies_that_a_leaf_loses_are_no_loss_at_the_hosts_of_a_tor_that_misses_most_copies`, `tests/lab/sim/test_still_wrong.py`
- **Found by:** a second reading of the tests, in the simulator

**How it showed.** Every mirror was policed to 1,000 copies a second, and a leaf lost 10%. On three of seeds 1 to 6, one or both of its sound ToRs got `last_hop_loss` within 4 s. The leaf was not paged in those 8 s on any seed. Without the fault there was no false notice.

**Cause.** A reply that the leaf loses seems lost at its host if the copies between are missing. Each reply that is seen to be lost further on made up for one such at most. The overrun mirrors missed 99% of their copies, so there were a hundred for each.

**Fix.** Where a ToR misses over a third of its copies, each loss at its hosts counts for so little that those replies make up for twice as many. False notices went from 5 seeds of 8 to none.

**Cost.** A true notice needs more losses behind such a mirror. The leaf is still not paged behind mirrors so tight, which is [L15](L15.md).
