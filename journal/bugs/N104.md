# N104: After an outage, a webhook that knows only alerts gets them late or never

- **State:** fixed
- **Kind:** late or missed
- **Test:** `tests/notify/test_after_a_loss.py::test_a_receiver_that_knows_only_alerts_gets_them_after_an_outage`

**How it showed.** A receiver answered 404 or 500 to `ledger.recovered`, as one that looks for `data.switch` may. The next alert had not come 25 s later.

**Cause.** [C9](C9.md) sends that after every outage, ahead of later alerts. A 404 was tried for ever, and a 500 for 30 s.

**Fix.** It is given up, with an error in the log, after 1.5 s of 404, 405, 500 or 501. `ledger.went_back` gets 30 s of them.

**Cost.** A receiver that answers so to everything just then misses the list of open alerts, and keeps any that were lost unnoticed.
