# RUN8: After a ledger is founded anew, a webhook keeps its lost alerts, and lasting pages are cleared

- **State:** partly fixed
- **Kind:** wrong answer
- **Test:** `tests/api/notify/test_after_a_loss.py::test_a_ledger_that_is_founded_anew_is_told_of_though_every_node_was_restarted`

**How it showed.** An independent test of the operator's tools. Everything stopped, the stores' disks were lost, and `found-ledger` was run. The page for a ToR that still dropped 5% was resolved at once.

**Cause.** Only a running node remembered the ledger before. A new one has no generation that is marked as a loss.

**Fix.** Each api node keeps its ledger's first generation in its own folder. If the ledger lacks that, the node notes a loss before it serves or sends anything, and all goes on as after any other.

A page at Alertmanager that is older than the ledger's first generation is also kept as a lost one, even if no node knows of a loss
(`test_kept_pages.py::test_so_is_a_page_from_before_the_ledger_was_founded_though_no_node_knows_of_a_loss`).

**What remains.** If every api node's folder is lost too, a webhook is not told, since nothing tells this from a first installation. With an etcd of the operator's own, which has no first generation, pages are then still resolved. Sending `ledger.recovered` to every new webhook would mend it. That was not built: it would be the first message of every installation, which 0.2.0's receivers were not told to expect.

**Cost.** An installation that is begun afresh on purpose, on api machines that keep their folders, pages `HopsightLostWrites` for an hour.
