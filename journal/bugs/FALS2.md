# FALS2: A sound ToR is paged as its policer of IP-in-IP is first overrun

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/test_swept_seeds.py`
- **Found by:** a sweep of simulated campaigns

**How it showed.** In `production:65000034` a ToR that ends 3,000 packets of IP-in-IP a second got a critical page for 48%, 0.6 s after that limit began.

**Cause.** An empty policer can gain room for one packet amid a long run. The fix for [CORE3](CORE3.md) takes a few such runs as proof that no policer is at work (`evidence/nearly_dead.py`).

**Tried.** Not counting them while runs of two lose their second probe far more often than their first. That run then had no false page, and the tests of nearly dead ToRs passed. It came too late for a full run of the tests, and is not in.

**Later.** That change is now in, with its test in `tests/lab/sim/test_searched_seeds.py`.
