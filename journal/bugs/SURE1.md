# SURE1: The drain of a prober's leaf that has no listed host is `safe`

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/repair/test_unknown_parts.py::test_the_drain_of_a_probers_leaf_with_no_listed_host_is_not_safe`
- **Found by:** `benchmarks/reassurance.py 160 1 --mixed`

**How it showed.** Each prober hung from a service leaf of its own. The drain of one such leaf was `safe`, though it cuts off whatever else is on it.

**Cause.** [SAFE16](SAFE16.md)'s rule looks for a switch with nothing below it, by the levels from the probers. By those a prober's own leaf is the top of the fabric.

**Fix.** A prober's switch with no listed host also counts if it may be a leaf, by the readings that already tell which servers are behind a part. One whose `tier` no rack has is still the way out.

**Cost.** The drain of such a switch is `unknown` if it has no `tier`, even where it is a border.
