# FALS3: Sound spines are named for their leaves' quiet black holes

- **State:** open
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/test_swept_seeds.py`
- **Found by:** a sweep of simulated campaigns

**How it showed.** In `production:65000023` both leaves of a plane had, one after the other, a black hole of 0.1% that took the copies too. Sound `spine-1-1` got a warning.
`spine-1-0`, whose own fault had ended 32 s before, paged again as a black hole.

**Cause.** Of the warning: not traced. Of the page: an alert's kind may change without a new proof, and this one's was from before the fault ended (`Alerting._tell_kind`).

**Tried.** Asking for a proof under 15 s old before a loss becomes a black hole. That removed the page, and left the warning. It came too late for a full run of the tests, and is not in.
