# GAP3: After an outage, a page that was sent without the ledger is called lost

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/notify/test_after_an_outage.py::test_an_unconfirmed_page_is_never_called_lost_and_closes_without_a_late_pages_wait`
- **Found by:** the outside check of the promises

**How it showed.** In `storeless --seed 85702`, four all-clears began "The ledger has lost this alert", though nothing was lost. Three of them came 14 s after the feed had them.

**Cause.** Between the ledger's return and the handing over of a switch's events, its page was older than the new generation and unknown to the ledger, as a lost one is.
And the notifier had not noted that it had seen such a page open. So it took it for one that was sent late, which it leaves open for 15 s.

**Fix.** A switch with unconfirmed events is not in doubt, and readings of Alertmanager during the outage count.
