# N3: At full size the localizer falls behind, and nearly half of the faults are late

- **State:** fixed
- **Kind:** late or missed
- **Test:** `tests/localizer/test_stalled_rack_lossy_mirror.py::test_only_the_mirrors_on_the_lost_probes_paths_are_looked_up`

**How it showed.** In `larkfield` on 32 cores, 4212850 had 154, 194 and 166 of 300 faults in time, and c65da00, run in turn with it, 283, 285 and 280.

**Cause.** Other fixes brought it. At that size the localizer's core is full, and weighing gets what reading leaves. The fix for [X3](X3.md) worked out
every mirror's past loss for each late report: a seventh of the core. Summing up silent NICs and picking links by their state took a little more.

**Fix.** Only the mirrors on the lost probes' paths are looked up, and the other two are done more cheaply. No result changes.
The drill then had 266 in time, in one run on another such machine. That is below the six runs of c65da00, 270 to 285, so some cost may remain: see [X13](X13.md).
