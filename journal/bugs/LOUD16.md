# LOUD16: A chip that drops all but the smallest packets on two links is not paged

- **State:** partly fixed
- **Kind:** late or missed
- **Test:** `tests/lab/sim/test_heavy_loss_on_links.py::test_a_chip_that_drops_all_but_the_smallest_packets_on_its_two_links_is_paged`; expected to fail: `tests/lab/sim/test_on_some_seeds.py::test_a_chip_that_carries_a_leafs_only_uplink_is_paged_in_time_behind_policed_mirrors`
- **Found by:** a sweep of single heavy faults

**How it showed.** Behind policed mirrors, with a large fleet's rules, none of four seeds got a page.

**Cause.** A fault on each link fitted as well, and the chip was weighed without those rivals only for random loss. Its links were probed too unevenly to count as several. And nothing can clear a leaf that has no other uplink.

**Fix.** A chip whose links all lose at about the same rate is weighed without those links, or such a leaf, whatever the pattern (`inference/own_links.py`).

**Left.** Seed 6 of that test's scenario still gets no page: nearly all probes take the leaf's link.

Of seeds 65400000-11, one got no page and one a page after 10.8 s.
