# N459: A paused api node repeats `ledger.recovered` after later alerts

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/notify/test_late_news.py`
- **Found by:** a reading of the code

**How it showed.** In a test with a stand-in ledger, a node that was paused while it claimed the attempt sent the news when it woke. By then another may have sent it and later alerts, which a receiver would close, as they are not in its list.

**Cause.** The claim's age was not looked at, and the runbook's rule for repeats covered only events with a `seq`.

**Fix.** Such news is not sent on a claim that is old enough to be taken over. No sender can rule out a request that is held up on its way, so the runbook also says how to know a repeat: by `data.generation`.
