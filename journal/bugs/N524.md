# N524: A webhook that is slow to connect to gets one event over and over, and no later one

- **State:** fixed
- **Kind:** lost data
- **Test:** `tests/notify/test_lost_pages.py::test_an_event_that_was_accepted_counts_though_another_node_has_taken_over_meanwhile`
- **Found by:** a tester of the clients and connectors

**How it showed.** A receiver whose first address was dead, and whose second answered in 2 or 3 s, accepted one firing 18 times and nothing else. It
did not count as failing.

**Cause.** Each attempt outlasted its claim of 6 s. The other api node took over, and the first one's success was then not recorded.

**Fix.** It is recorded if nothing but the claim has changed. The test fails without the fix.

**Cost.** Such a receiver still gets most events twice.
