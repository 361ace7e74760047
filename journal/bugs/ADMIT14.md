# ADMIT14: An api node that restarts in an outage stops all probing until the quorum is back

- **State:** partly fixed
- **Kind:** late or missed
- **Test:** `tests/notify/test_after_an_outage.py::test_an_api_node_that_restarts_in_an_outage_lends_again`, `tests/api/test_restart_in_an_outage.py`
- **Found by:** an independent test of the record under failing nodes

**How it shows.** Every api node runs, but the probers get no IDs, so no fault is paged. `HopsightBlind` pages.

**Cause.** A node lends only if it has read the ledger since it started. It may have confirmed a pause that no other node has read.

| option | verdict |
| --- | --- |
| it trusts its own disk | with an old disk the probes would go on through a confirmed pause, and the node cannot tell that its disk is old |
| it trusts the other api nodes | they may have been cut off before the pause was confirmed |
| it keeps its last reading in a file in memory, which no old disk brings back | chosen |

**Fix.** An api node keeps a small file in `/dev/shm`: the rules that it last read, the maintenance, and what a page's labels need. It removes the file before it acts on a request to restrict the probes, and writes it again only after a later reading.
A node that starts, and fails to read the ledger, stands in on that file if it is under ten minutes old. It does not say how far it has read the feed, since it may have read further than it had written down.
It lacks the hosts' labels, so it leaves the pages to the other nodes. If all have restarted, the probers say so, and it pages without those labels.

**Cost.** One small file for each api node stays in memory until the machine restarts. Two optional fields in the stand-in's messages. If all api nodes restart in one outage, a page that an earlier restore preceded may come twice.

**What is left.** After a restart of the machine or the container, or ten minutes away, the node lends nothing. It cannot be told from one whose disk has gone back to before a pause, so this stays unless a pause needs a second api node.
