# N556: Short of CPU, a sound spine is paged for its link to a dead leaf

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/localizer/test_loud_neighbours.py::test_a_spines_port_is_not_named_for_probes_bound_for_a_dead_leaf_whose_copies_it_lacks`
- **Found by:** a tester of the operator's tools

**How it showed.** Three times, with two clusters and more load on three cores, a spine was paged for about 1% on its port to a leaf that had been paged as down 19 to 108 s before (P14).

**Cause.** The listed probes died at the leaf, and both of the spine's copies of them were missing. That fits a port that eats probes with their copies. Such a port is not taken for
a link, so none of the checks on a far end applied. Why those copies were missing is not traced; lost and delayed copies in the simulator did not bring the page on.

**Fix.** Probes that were bound for a switch while it showed no sign of life are no proof against the port before it, unless that eats most of them. The test is on hand-built evidence.

**Cost.** Such a fault is alerted only once its far end is back.

**A bug of the first fix.** It also looked up the far end of a port to a host, and so every localizer met an error for as long as such a port ate probes. A tester of the fix found it
within minutes; `test_a_port_to_a_host_has_no_far_end_to_be_dead` holds it.

The tester's starved case then gave no false page in two clusters, which says little of so rare a bug. [N857](N857.md) is a second guard. Once, under yet more load and beside a dead spine that had no alert, a sound leaf was paged for its link to a sound ToR; two more tries did not repeat it.
