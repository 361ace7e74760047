# CELL5: Most of the probes that a right alert lists can be a neighbour's

- **State:** partly fixed
- **Kind:** other
- **Test:** `tests/localizer/test_listing.py`, `tests/lab/drill/test_end_of_record.py`. Neither case has been made to come again. They showed only at full size, so there is no expected failure

**How it showed.** Once each in six runs of `benchmarks/cell_owners.py` on `larkfield-production`, both at seed 4001. [The runs](../cell-ownership.md). The records were not kept.

**`no_false_all_clear`, for `spine-7-15` at second 98.** Its bit errors began at 82, its cell's owner was paused from 86 to 92, and it was paged at 102.
This was first read as an alert that was taken back. By the code it can hardly have been one:

- An all-clear needs 30 clean seconds, and the alert was at most 16 s old.
- A link's alert ends at once if its far end is paged for the same losses. But one localizer must have opened both within 5 s, and the only such neighbour, `border-7`, had been faulty since second 80.
- The check also breaks on any update that leaves an overdue fault a `warning`.

So it was most likely a warning that was updated before its late page. Eight such faults were simulated, with an analyzer's machine paused: one had a warning first, and all were paged within 4.3 s.
Nine faults that lasted 66 s, with an analyzer failing every 9 s, never had more than 7.2 of the 30 clean seconds.

**`alert_evidence`: one of three probes bore out the alert for `tor-112-1`.** Of 1,649 listed probes in simulations and a run at full size, none was wrong; nor of 150 where an analyzer was cut off just before the proofs.
Of 6,253 rows that could have been listed, 6 were another switch's. So chance does not explain two of three, but one mishap could: at full size, 202 of 282 lists had two probes from the same 40 ms. Two things were changed.

- A large fleet's alert now lists probes of different moments. In `crowded`, 23 of 55 lists had two from the same 40 ms before, and 10 of 57 after.
- The lab stopped recording up to 0.1 s before it had ended the faults that last until a drill's end, as this one did. Probes that they dropped meanwhile would seem false. It now waits for them.

**What is left.** Neither explanation is proved.

Probes that may have met a gap in the copies are now listed last ([N918](N918.md)). The runs at full size were not repeated.

**A third cause, traced.** In `cells:81000004` a ToR's page had one right probe of three, as here. Its leaf had begun to drop large packets on the same link, and was paged half a second later. The analyzer's pause played no part.
Nothing in those probes' copies shows which end dropped them, and [choosing others](../two-causes.md#causes-that-were-missing) did not help.

**Refiled.** An alert says of a listed probe only that its copies stop at a boundary, and that either side may have dropped it. That was true of all three, so what is left is weak evidence for a right page. The checks still demand more, and fail such a run.
Whether the run at full size had this cause is not known.
