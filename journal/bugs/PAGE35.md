# PAGE35: If the lone Alertmanager crashes in an outage, an alert that ended in it gets no all-clear

- **State:** fixed
- **Kind:** late or missed
- **Test:** `tests/notify/test_edges_of_an_outage.py::test_a_page_that_ended_in_an_outage_gets_its_all_clear_though_the_peer_has_crashed`
- **Found by:** an independent test of paging with and without a quorum

**How it showed.** A ToR was paged, two stores died, its alert resolved at the api nodes, and Alertmanager was killed and started. After the stores had returned, the incident stayed open.

**Cause.** A page that a crash took is opened again for a moment, so that its end is passed on. That post was dropped while the switch's events were being handed to the ledger, and the node then forgot that it was due. It was also due only in the first 5 s of the new heartbeat, which a node may post as it goes blind.

**Fix.** A node remembers such a page until its switch is settled. The 5 s run from its last reading of Alertmanager in which it had to wait, since it would have seen another node close the page until then.

**Cost.** None.
