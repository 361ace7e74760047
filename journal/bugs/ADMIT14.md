# ADMIT14: An api node that restarts in an outage stops all probing until the quorum is back

- **State:** open
- **Kind:** late or missed
- **Test:** `tests/notify/test_after_an_outage.py::test_an_api_node_that_restarts_in_an_outage_lends_again`
- **Found by:** an independent test of the record under failing nodes

**How it shows.** Every api node runs, but the probers get no IDs, so no fault is paged. `HopsightBlind` pages.

**Cause.** A node lends only if it has read the ledger since it started. It may have confirmed a pause that no other node has read.

| option | why not yet |
| --- | --- |
| it trusts its own disk | with an old disk the probes would go on through a confirmed pause, and the node cannot tell that its disk is old |
| it trusts the other api nodes | they may have been cut off before the pause was confirmed |
| it keeps its last reading in a file in memory, which no old disk brings back | this looks safe, and would cover a restart of the process but not of the machine. It was not tried |
