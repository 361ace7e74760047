# SRCH1: A spine that corrupts all that goes up raises an exception in the localizer

- **State:** fixed
- **Kind:** crash
- **Test:** `tests/lab/sim/test_kinds.py::test_a_spine_that_corrupts_all_that_goes_up_is_paged`

**How it showed.** Two of the first 56 runs of the campaigns of other wirings ended with a `ZeroDivisionError`. It takes no unusual wiring. On real processes the cell would start afresh, and meet it again.

**Cause.** `undercount_of` divides by the probes that were counted at the fault's place. The fault was proved by over 50 spoilt probes while that count was still zero.

**Fix.** A place has had at least as many probes as it lost. That also holds for the alert's `lost` and `of`, which would have read 0 of 0.
