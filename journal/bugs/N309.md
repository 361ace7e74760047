# N309: While S3 hangs, a few traces block the metrics and the alert feed

- **State:** fixed
- **Kind:** crash or hang
- **Test:** `tests/ledger/archive/test_hung_archive.py::test_a_hung_archive_holds_one_reader_for_a_few_seconds_and_no_other`
- **Found by:** a tester of the clients and connectors

**How it showed.** With the S3 server paused, four `hopsight trace` of an archived probe left `/metrics`, `/probes` and older pages of alerts
unanswered at both api nodes for 100 s, and Prometheus paged `HopsightDown`.

**Cause.** A read of the archive had no deadline, and held one of the four turns that those routes share.

**Fix.** A reader waits 4 s for the archive, and none waits while a read is overdue. The metrics and the alert feed have turns of their own. The test
fails without the fix.

**Cost.** While one read hangs, that node answers 503 for all archived outcomes.
