# CELL3: With several cells, a leaf beside a lossy spine reads partial for a while

- **State:** gone; it no longer shows on its own case
- **Kind:** other
- **Test:** `tests/lab/sim/test_above_the_pods.py::test_a_spine_gets_one_alert_whether_or_not_cells_hear_each_other[the whole spine-True]`

**How it showed.** A spine loses 0.2%, and gets its one alert. Of the undisturbed switches' readings 7% are not `healthy`, where 5% are allowed: one leaf's for 5 s, and two borders' once.

**Cause, in part.** One weighing of the leaf's trial doubts it, and a doubt holds for `ACTIVE_S`. Why the spine's known fault did not explain those losses was not traced.

**Since 6530a233** the test passes, so none shows this. That commit mended other bugs, and it is not known whether it took this cause away.

**On 16 new seeds** (9500100-15) that test's run passed every check. In one, 9500106, `leaf-1-0` read `partial` six times, where no switch did over four times in the others. So it is rare now, and not shown to be gone.

**At `9ffa64ad`** the run passed `healthy_when_quiet` on 9500106 and on 16 more seeds (65400000-15). It no longer shows on its own case, which the test pins. No change is known to have mended it.
