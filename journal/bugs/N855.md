# N855: Ctrl-C is ignored while a restore waits for S3

- **State:** fixed
- **Kind:** crash or hang
- **Test:** `tests/ledger/archive/test_silent_archive.py`
- **Found by:** a tester of the operator's tools

**How it showed.** With an S3 store that never answers, `restore-ledger` could not be interrupted for two minutes.

**Cause.** Python handles a signal only once the S3 client has returned.

**Fix.** During that wait the signal ends the process at once. Nothing has been changed by then.
