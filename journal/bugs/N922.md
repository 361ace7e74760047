# N922: One look whose copies came late makes many sound switches read `partial` for a view

- **State:** fixed
- **Kind:** late or missed
- **Test:** `tests/localizer/test_healthy.py::test_one_look_whose_copies_were_held_up_does_not_make_a_mirror_lossy`
- **Found by:** tracing [N920](N920.md)

**How it showed.** On real processes on a busy machine, about once in 40 s, up to six sound switches read `mirror_lossy` in one view and were healthy in the next.

**Cause.** A mirror's loss may be that of the last look alone, and a copy that comes after its look counts as lost. A hold-up of some tens of milliseconds on the copies' way is enough.

**Fix.** A mirror reads lossy from the second view that finds it so, in a row or within 3 s. Its watch still begins at the first, so the same probes are sent, and a swamped capture still counts at once. The test fails without the fix.

**Cost.** A mirror that does turn lossy reads so half a second later, and one with a gap of under a second only every 4 s or more may not read so at all. Whether `healthy` is earned by the probes is checked as before.
