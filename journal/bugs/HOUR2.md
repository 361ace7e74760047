# HOUR2: Without a quorum, `GET /query` crashes its worker

- **State:** fixed
- **Kind:** other
- **Test:** `tests/api/test_sql.py::test_without_a_quorum_a_query_of_alerts_through_the_api_says_so`
- **Found by:** an independent test on real processes

**How it showed.** The api node logs a traceback, and the 503 does not say why.

**Cause.** `api/sql_worker.py` caught only `BadInput`, and not `LedgerUnavailable`.

**Fix.** It hands that error to its api node, which answers 503 with the reason.
