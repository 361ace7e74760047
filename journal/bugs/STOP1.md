# STOP1: After a change of `cell_size`, an applied pod crashes every prober and analyzer

- **State:** fixed
- **Kind:** crash
- **Test:** `tests/cluster/test_new_cells.py::test_nodes_start_over_for_more_cells_that_the_api_node_took_for_a_small_step`, `tests/topology/test_reload_failures.py`
- **Found by:** an independent test of the operator's tools, on real processes

**How it showed.** `cell_size` was changed as documented, without restarting the api nodes. The next pod that was applied ended all the other nodes.

**Cause.** The api node judged by its own `cell_size` that the change needed no restart, and the nodes believed it. Their tables had too few cells.

**Fix.** Each node compares the new topology's cells, levels and probers' links with its own, and starts over if they differ. Before that it checks that it can start.
An exception in preparing a topology is logged, and the node keeps the old one. Both processes that check a file are ended after two minutes.

**Cost.** One more pass over the ports for each change, off the main loop. A change that restarts the nodes is built once more before they do.
