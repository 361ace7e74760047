# UI7: Pages lose an open alert when an api node restarts without the ledger

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/api/web/test_out_of_sight.py::test_every_page_keeps_an_alert_that_a_restarted_node_has_forgotten`

**How it showed.** With the stores stopped and the api node restarted, the alert's page went blank, the switch's said that it had no alerts, and the host's knew of no fault.

**Cause.** Only the overview compared an answer with what the page already knew. Any error replaced a view with its message.

**Fix.** Each view's answer says how far its node has read the alert feed. A view keeps its last data, under a banner with its age, when its source fails or knows less. A view that is opened only then shows the alerts that the overview remembers.
