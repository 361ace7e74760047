# FAB14: The `link_shut` notice of a paged, shut link ends and returns

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/localizer/test_notices.py::test_a_shut_links_notice_ends_only_when_something_crosses_it`

**How it showed.** Now and then on real processes, after an alert for corruption. It has not been reproduced or traced.

**Causes, by reading.** Two things ended the notice with no traffic on the link: its own old fault being known again, and its state leaving `shut`, as when a mirror lags. Four simulations of a corrupting link that is then shut showed neither.

**Fix.** It ends only when a probe crosses the link, the link reads as dead, or a heavy fault elsewhere on one of its ends is known. It was not tried again on real processes.
