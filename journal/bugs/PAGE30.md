# PAGE30: An api node that has just started may page again under other routing labels

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/notify/test_edges_of_an_outage.py::test_a_node_that_first_reads_the_ledger_in_the_middle_of_a_step_gives_a_page_its_stored_labels`
- **Found by:** a full run of the tests, in `test_distinct_pages.py`

**How it showed.** After the api nodes and Alertmanager had restarted, a page came back with a `team` that its servers had been given since it first went out.

**Cause.** The fix of [PAGE10](PAGE10.md). A step asks whether the node has the ledger, reads Alertmanager, and then takes the alerts from memory. If the node's first reading of the ledger came in between, the step paged as in an outage, without reading the stored labels.

**Fix.** Such a step asks again after it has taken the alerts. If the ledger is there by then, the next step pages, at once. A step whose own call to the ledger has failed still pages from memory.

**Cost.** 50 ms and one reading of Alertmanager, in that case only.
