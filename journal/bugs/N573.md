# N573: A blank line in `hopsight-restores` ends a restore with a traceback

- **State:** fixed
- **Kind:** crash or hang
- **Test:** `tests/ledger/store/test_restores_file.py`
- **Found by:** a tester of the operator's tools

**Cause.** Every line was taken for a number. And after a last line with no end, the next epoch was written on to it, which made one huge number of the two.

**Fix.** Blank lines are passed over, and each epoch gets its own line. Any other line that is no epoch is named, with exit code 2, since it may have held the highest.
The test failed without the fix.
