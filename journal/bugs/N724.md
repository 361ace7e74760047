# N724: `restore-ledger` waits in silence for an S3 that never answers

- **State:** fixed
- **Kind:** other
- **Test:** `tests/ledger/archive/test_silent_archive.py`
- **Found by:** a tester, by reading

**Cause.** It first looks in the archive for the last probe IDs, as does `note-restore`. S3's client gives up only after about 110 s.

**Fix.** After 3 s both commands say what they are waiting for. The wait is no shorter: a slow archive may hold the highest probe ID, which must not be used again.
The test failed without the fix.
