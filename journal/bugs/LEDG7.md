# LEDG7: After lost writes, an acknowledgement with `seq` alone can take a new alert

- **State:** fixed
- **Kind:** false statement
- **Test:** `tests/ledger/test_acknowledging_after_a_loss.py::test_after_a_loss_a_seq_alone_takes_no_alert`
- **Found by:** a reading of the limits in [S14](S14.md)

**How it showed.** Only by reading. A ledger that has gone back uses a `seq` again, so a request for the lost alert acknowledged its successor.

**Cause.** `at`, which tells the two apart, was optional.

**Fix.** Once a ledger has lost writes, a `seq` without `at` gets 428.

**Cost.** A program that sends only `seq` must add `at`, as the manual already asks. No ledger knows which numbers it has lost, so that holds for good.
