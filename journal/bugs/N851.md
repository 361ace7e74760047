# N851: A huge `--after-probe` is accepted, and the probers then crash

- **State:** fixed
- **Kind:** crash or hang
- **Test:** `tests/ledger/store/test_operators_slips.py::test_a_probe_id_that_would_leave_none_is_refused_and_changes_nothing`
- **Found by:** a tester of the operator's tools

**How it showed.** `restore-ledger` exited 0 and noted an impossible epoch in `hopsight-restores`. Every prober then died of an `OverflowError`.

**Cause.** The option had no maximum, and the IDs after it did not fit 64 bits.

**Fix.** An ID that is far beyond any that the calendar gives is refused with exit code 2, before anything is read or written. So is such a line in
`hopsight-restores`. Its limit is higher, so that what one restore has noted does not stop the next. Years of epochs are left after either.
