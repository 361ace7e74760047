# BRP11: With clustered Alertmanagers, a page comes again after its all-clear

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/notify/test_clustered_peers.py::test_a_page_does_not_come_again_after_its_all_clear`, `tests/notify/test_clustered_peers.py::test_a_page_does_not_come_again_if_every_api_node_stops_before_the_first_peer_has_its_end`
- **Found by:** an independent attempt to break the fix of [PAGE1](PAGE1.md)

**How it showed.** The pager got firing, resolved, firing and resolved. A later test of the clients saw that for 27 of 34 pages.

**Cause.** The second peer takes its copy of a group, waits 15 s, and only then reads the shared log. If the first has sent the all-clear meanwhile, the old copy looks like news.
With the shipped `group_interval` of 1 s, it is always in such a wait.

**Fix.** An api node reads each peer's turn from its status. It tells the last of an end at once, and each earlier one a wait later (`notify/all_clears.py`). They then all come to the end together. Each of the earlier ones is told at once, in the page's summary, that it is over.

| option | result |
| --- | --- |
| as it was | 26 of 26 pages came again, with two peers and alerts of 3 to 45 s |
| keep a late page for 30 s, not 15 | no change; undone |
| a `group_interval` above the wait | not built: it delays all-clears without a cluster too, and a late page could end before its group's turn |
| a `--cluster.peer-timeout` under a second | not built: it is the operator's flag, and a slow pager would get each page from every peer |
| post the end at once, dated ahead | not built at first: a peer keeps the later of two ends, so the page would first have to be resolved there for an instant |
| **tell the peers in turn** | 0 of the same 26 |

**Cost.** The all-clear reaches the pager 15 s later for each peer beyond the first. No page is later. A changed `--cluster.peer-timeout` must be given as `peer_timeout_s`, since a peer does not tell it.

**Without an api node.** The wait was in the api nodes' memory, so a page came again if they all stopped during it. To store it in the ledger would not have helped while none runs.
The earlier peer is now given its end at once, dated ahead. Alertmanager keeps the later of two ends unless the first was a time-out of its own, so the page is first posted without an end. It is never resolved in between.
A node also asks for the peer's turn as soon as that holds a page, since it does not ask a slow or busy one at the end.

**What is Alertmanager's own.** It promises each notification at least once. A repeat can come if a peer is down, slow or restarted as the alert ends, and the manual says so.

**The test was replaced.** It posted to the peers itself, so no change to hopsight could pass it. The new one has real api nodes, and allows exactly one page and one all-clear.

**Two more ways,** found by an independent test, are mended and have tests in the same file. An api node that started with one alert over and another open did not yet know the peer's turn, and ended the first everywhere at once; it now posts the new page, and then asks.
`HopsightLostWrites` lapsed at all peers together; it now lapses at each in its turn, as far as their last renewals came together. Three peers held in one run on real processes.

**A second all-clear.** The test of `HopsightLostWrites` once got two. Two real peers were then given 35 pages whose ends lay at different moments of the last peer's wait. Those at 0.8, 0.9 and 1.0 s were cleared twice, since both peers sent before either heard of the other; the other 32 were not.
That page was renewed every 5 s for 60 s, so one end in three fell close to there. It now ends in the middle of a wait, and its end moves on by a whole wait at all peers together (`Lapse`). That also mends renewals that reach the peers seconds apart.
A fault ends when it does, so about one in fifty still gets its all-clear twice. The page itself is not repeated.
