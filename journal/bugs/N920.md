# N920: A moment's gap in the copies leaves a switch `partial` for many seconds

- **State:** fixed
- **Kind:** late or missed
- **Test:** `tests/localizer/test_healthy.py::test_a_moments_gap_in_its_mirror_that_met_a_trial_is_soon_forgotten`
- **Found by:** the test suite

**How it showed.** `tests/lab/test_fleet.py` failed once, at 09edf84: one sound leaf did not read healthy from second 10 to 14, after a machine had joined at second 2. That run's reasons were not kept.
With them logged, the same scenario showed a leaf that read `mirror_lossy` for as long: in 2 of 17 runs on real processes that were short of CPU, and in 1 of about 240 simulated runs in which an analyzer came back.

**Cause.** A mirror's loss is kept for each size, and is that of the last hundred copies, or of all in the last look. If a trial's look met a gap, as when an analyzer starts, a thousand small copies were missed at once.
Afterwards only the census measures small ones, about sixteen a second, and the watch that a lossy mirror gets sends large ones. So the share took 3 to 8 s to fall under 60%.

**Fix.** For coverage, the share of small copies is set aside once the latest of them show, at the odds that `healthy` takes, that the mirror has mended: nine in a row. A mirror that goes on missing most copies of either size stays lossy,
and losses are weighed as before. The test fails without the fix. The four simulated runs that showed it no longer do. The fleet test is unchanged.

**What failed.** At first the watch of such a mirror ended sooner too. That changed what was probed in a third of 161 simulated runs, and one of them, `flickering-mirrors:9410001`, then had a false page ([N938](N938.md)).
So the watch is now chosen as it was before, and only what the view says has changed.

**Cost.** None measured. By reading, a mirror that drops only small copies, in bursts, can read healthy between them.

**That cost is mended.** Only a first gap is forgotten. After a second within 9 s the mirror is judged by its share again (`test_a_mirror_that_drops_small_copies_in_bursts_is_not_healthy_between_them`).
