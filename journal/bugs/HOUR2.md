# HOUR2: Without a quorum, `GET /query` crashes its worker

- **State:** open
- **Kind:** other
- **Test:** none yet
- **Found by:** an independent test on real processes

**How it showed.** The api node logs a traceback, and the 503 does not say why.

**Cause.** `api/sql_worker.py` catches only `BadInput`, and not `LedgerUnavailable`. No fix was tried.
