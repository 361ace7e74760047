# RUN3: `import-containerlab` swaps a two-homed server's addresses

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/topology/test_containerlab.py::test_each_address_of_a_server_stays_under_the_tor_that_its_link_leads_to`

**How it showed.** An independent test of the importers listed a server's links in another order than its ToRs. Each address came under the other ToR, and `check` passed.

**Cause.** The importer listed addresses in the order of the links. A topology deals them out in the order of the switches.

**Fix.** They are listed in the switches' order. The NetBox importer did so already.
