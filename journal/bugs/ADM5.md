# ADM5: An open console drops its alerts when its api node is back before the stores

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/api/web/test_agreement.py::test_the_consoles_alerts_stay_while_a_restarted_node_has_yet_to_read_the_ledger`

**How it showed.** An independent test of a whole cluster's restart found it, in a browser. Under "the alerts are as last known", the page listed none, and "0 faulty".

**Cause.** A node that has never read the ledger knows of no alert, and the page took its list.

**Fix.** The page keeps its own while a stale node has read less of the feed. Such a node's own answers still list no alert, and say `stale`.
