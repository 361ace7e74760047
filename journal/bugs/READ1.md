# READ1: Behind tightly policed mirrors, a leaf's loss gives false `last_hop_loss` notices

- **State:** open
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/test_still_wrong.py::test_a_leafs_loss_behind_policed_mirrors_is_not_told_as_loss_at_its_tors_hosts`
- **Found by:** a second reading of the tests, in the simulator

**How it showed.** Every mirror was policed to 1,000 copies a second, and a leaf lost 10%. On three of seeds 1 to 6, one or both of its sound ToRs got `last_hop_loss` within 4 s. The leaf was not paged in those 8 s on any seed. Without the fault there was no false notice.

**Cause.** Not traced. It has not been tried on real processes, and no fix was tried.
