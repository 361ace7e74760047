# R8: The fix for I14 breaks the benchmark of flipped bits

- **State:** fixed
- **Kind:** other
- **Test:** `tests/ledger/archive/test_archive_loss.py::test_flipped_bits_give_no_wrong_answer_and_no_silent_loss`

**How it showed.** `benchmarks/archive_flips.py` no longer ran, so the test that runs it failed.

**Cause.** It gave several nodes one name, which [is now refused](I14.md).

**Fix.** The benchmarks give each node a name of its own. (Commits 0f28d33, 757e917.)
