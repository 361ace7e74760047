# CELL6: In a large fleet, a fault that was proved just as an analyzer failed was never paged

- **State:** fixed
- **Kind:** late or missed
- **Test:** `tests/localizer/alerts/test_rise_to_critical.py::test_a_fault_that_was_proved_just_as_its_mirror_went_dark_is_paged_once_that_is_back`

**How it showed.** `benchmarks/cell_owners.py` on `larkfield-production` with seed 9894, on two commits. `tor-51-18` dropped 0.1% with its copies from 83.5 s, and an analyzer was paused at 86.4 s.
Its trial had over 20 losses by then, and no page ever came.

**Cause.** Worked out from the trace and the code; the run cannot be replayed. A switch's mirror is dark for a second when its analyzer fails, and a proof from that second may not name it.
The trial then only follows the fault, with no controls, so no second proof comes.

**Fix.** Once the mirror is back, the trial is counted afresh and probed hard again. At first this was done only in fleets of over 1,000 switches. The same test on a small fabric lost its page too, so it is now done in all.
