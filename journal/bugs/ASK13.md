# ASK13: `maintenance end 'GLOB'` skips a part that is out of the topology

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/repair/test_ending.py::test_a_term_ends_all_that_it_names_in_the_topology_or_out_of_it`

**How it showed.** An independent record of clients' requests, on real processes. The end was confirmed while a leaf was being replaced. The leaf came back, dropped 2%, and was still in maintenance.

**Cause.** Patterns were held against the topology alone. Only an exact name was looked up among the records.

**Fix.** Every term is also held against the records' names, a link from either end. A link that is gone has no interface, so only its ends' names reach it.
