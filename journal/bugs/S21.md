# S21: An epoch that the stores lose is given again, so probe IDs repeat

- **State:** fixed
- **Kind:** lost data
- **Test:** `tests/ledger/test_probe_ids.py::test_an_epoch_that_is_lost_unnoticed_is_not_given_again`

**Cause.** Epochs were skipped only once someone had noted the loss, and a prober could ask first.

**Fix.** Epochs follow the calendar, one for each second (`ledger/epochs.py`). A prober takes none from the past, and every recovery, noticed
or not, goes 64 s past the present before it serves. That also holds for a ledger that is founded anew. A running prober also
goes past its own last epoch. If the record is far ahead of the calendar, a recovery skips 1,024 to 4,096 epochs, by chance.

**Limits.** If the stores forget and every prober is restarted, only the clock is left. So in that case it rests on clocks that agree
within a minute, and on epochs not being taken faster than one a second between one recovery and the next.
A prober whose clock was once far ahead leaves the record ahead of the calendar, and until that catches up only the skipping protects.

**Attempts that failed.** A fixed skip at each recovery gives the same epochs twice if the ledger goes back to the same disks twice.

**Attacked.** A flipped bit in the last epoch ended probing: see [N100](N100.md). An older ledger, and a restore of its backup, gave no ID
again. Wrong clocks were only reasoned about, and nothing was found beyond the limits above.
