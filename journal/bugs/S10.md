# S10: An acknowledgement is confirmed from memory just after the ledger has gone back

- **State:** fixed
- **Kind:** lost data
- **Test:** `tests/ledger/test_after_going_back.py::test_an_acknowledgement_is_not_confirmed_from_an_api_nodes_memory`, `tests/ledger/test_after_going_back.py::test_the_acknowledging_of_an_alert_that_the_ledger_has_lost_comes_to_an_end`

The same cause as [C3](C3.md).
