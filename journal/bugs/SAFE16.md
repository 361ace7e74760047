# SAFE16: The drain of a switch with no listed host is `safe`

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/repair/test_unknown_parts.py::test_no_drain_of_a_switch_with_no_listed_host_is_safe`, `tests/repair/test_unknown_parts.py::test_two_drains_in_an_underlay_clash_though_one_part_is_out`

**How it showed.** An independent test with inputs from real gear drained both border leaves of a building, and got "it is on no path that is in use". By reading, two reserved drains in an underlay could also both pass.

**Cause.** The doubt about unlisted servers applied only to a fabric with no hosts at all. The test of two drains counted only racks with hosts.

**Fix.** Traffic may begin or end at any switch with nothing listed below it, unless it joins racks as a core does. `check` lists those switches.

**Cost.** The drain of a rack that really is empty is `unknown`.
