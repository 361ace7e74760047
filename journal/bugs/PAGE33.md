# PAGE33: An api node that loses the ledger pages a link that was mended in its maintenance

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/notify/test_edges_of_an_outage.py::test_a_node_that_goes_blind_holds_a_mended_links_alert_until_it_should_have_resolved`
- **Found by:** an independent test of paging with and without a quorum

**How it showed.** A link had lost nothing for 18 s, and its maintenance had ended. One api node was cut from the stores, and 3 s later paged that the link drops 5%.

**Cause.** A blind node took the link's clean spell for 0 s, which ended the hold. Since the fix of [PAGE10](PAGE10.md) such a node pages.

**Fix.** A blind node keeps the hold of a link that it last saw clean for 10 s or more, until a minute after the last loss that it knows of. The alert resolves before then, with or without a quorum, unless the loss has returned. A first try allowed 40 s, but in an outage the alert took 44 s to resolve.

**Cost.** Loss that returns on such a link while every api node is blind pages up to 50 s later.
