# N289: Stores that are merely slow are given up, again and again

- **State:** fixed
- **Kind:** late or missed
- **Test:** `tests/ledger/test_slow_ledger.py`
- **Found by:** reading the ledger's client, for [N97](N97.md) and [X2](X2.md)

**How it showed.** If every answer takes 0.35 s, each call took 1.55 s, was sent six times, and closed five connections and all the idle ones beside them. At 0.85 s no call ever succeeded, though a call has 2 s.
On a machine that is short of CPU, that work makes the answers later still.

**Cause.** A write that reached a paused leader is never refused, so a call moves on to the next store after 0.2 s. In doing so it gave up the try before.

**Fix.** It still moves on as soon, but from the second try on each stays open, and the first answer counts. After a slow answer the next call's first try stays open too. So a call takes as long as the stores do,
and their connections are kept. Both cases were seen to fail without that.

**Cost.** A thread for each try, only while the ledger is slow or away.
