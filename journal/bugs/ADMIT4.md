# ADMIT4: An api node that lagged pages a link in maintenance

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/api/test_admission_without_the_ledger.py::test_a_node_that_lagged_knows_of_a_links_maintenance_before_it_has_the_links_event`
- **Found by:** an independent test of the record under failing nodes

**How it showed.** One api node was paused while a link's maintenance was confirmed, and resumed after the quorum was lost. It paged that link's loss.

**Cause.** Each node held pages back by its own last reading, however old.

**Fix.** Each reading carries the ledger's generation and revision. The request that brings a node an event also brings any newer reading, which it takes first. See [the decision](../one-admission.md).

**Cost.** None.
