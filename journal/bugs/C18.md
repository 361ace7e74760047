# C18: A Python client that is behind on outcomes can run out of memory

- **State:** fixed
- **Kind:** crash or hang
- **Test:** `tests/api/test_steady_readers.py::test_a_client_that_is_behind_gets_pages_that_fit_in_memory`

**How it showed.** One page had 120 million rows, and took 1.8 GB. By arithmetic, one 30 s archive file at Larkfield's rate would
take 12 GB.

**Cause.** `Selection.most_rows` counted ranges of probes, which the client spells out one by one.

**Fix.** The number of probes in a page of ranges is bounded. (Commit a458e3f.)
