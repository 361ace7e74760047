# K6: Two machines' clocks decide whether a page is held back, or an all-clear repeated

- **State:** fixed
- **Kind:** late or missed
- **Test:** `tests/notify/test_distinct_pages.py::test_the_ledgers_order_and_no_clock_tells_whether_an_alert_came_before_its_links_maintenance`
- **Found by:** a review of the uses of wall clocks

**How it showed.** An alert from before its link's maintenance was held back, if its localizer's clock was ahead. A restarted Alertmanager did not get the all-clear of a localizer that was five minutes behind.

**Cause.** An event's `at` was compared with an api node's clock, and with Alertmanager's.

**Fix.** A link's maintenance stores how many alert events there were when it began. A restarted peer is told of every ended alert that the api node remembers, which is harmless now that no two share their labels.

The same mistake was in two more places. A store whose clock was an hour behind hid `HopsightLostWrites`; an api node that sees the loss happen now counts its own hour. And after a restore, a localizer
could resolve another's new alert as one that had ended before; it now goes by the events that it had seen. Both still read the dates if they saw nothing themselves. `tests/ledger/test_skewed_losses.py` has both.
