# RUN8: After a ledger is founded anew, a webhook keeps its lost alerts, and lasting pages are cleared

- **State:** fixed
- **Kind:** lost data
- **Test:** `tests/notify/test_after_a_loss.py::test_a_ledger_that_is_founded_anew_is_told_of_though_every_node_was_restarted`

**How it showed.** An independent test of the operator's tools. Everything stopped, the stores' disks were lost, and `found-ledger` was run. The page for a ToR that still dropped 5% was resolved at once.

**Cause.** Only a running node remembered the ledger before. A new one has no generation that is marked as a loss.

**Fix.** Each api node keeps its ledger's first generation in its own folder. If the ledger lacks that, the node notes a loss before it serves or sends anything, and all goes on as after any other.

A page at Alertmanager that is older than the ledger's first generation is also kept as a lost one, even if no node knows of a loss
(`test_kept_pages.py::test_a_page_from_before_the_ledger_was_founded_is_kept_though_no_node_knows_of_a_loss`).

If every api node's folder is lost too, nothing tells this from a first installation. So every new webhook first gets `ledger.recovered`, and an api node without a folder begins a generation in an etcd of the operator's own.
That message lists the alerts that are open as it is sent. To list those before the replay of the open alerts would close them for good at a receiver that had them already, since it takes their events for repeats.

**Cost.** An installation that is begun afresh on purpose, on api machines that keep their folders, pages `HopsightLostWrites` for an hour.
