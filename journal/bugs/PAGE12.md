# PAGE12: A page that began unconfirmed does not keep its routing labels

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/notify/test_last_known.py::test_an_unconfirmed_page_keeps_its_first_routing_labels`
- **Found by:** an independent test of failing nodes

**How it showed.** A page went out in an outage with `team=a`. After its servers had gone to `team=b` and Alertmanager had restarted, it paged again with `team=b`.

**Cause.** Labels were stored only for pages that the peer lacked while the ledger was there.

**Fix.** A node remembers the labels of each page that it has posted or seen, and stores those of any open page as soon as it has the ledger.

**Cost.** Each node writes once for each page, after it has been sent.
