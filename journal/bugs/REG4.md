# REG4: Wrong answers among many faults, in sweeps of unused seeds

- **State:** partly fixed
- **Kind:** wrong answer
- **Test:** `tests/localizer/test_rate.py::test_no_rate_is_given_that_its_own_interval_allows_to_be_over_four_times_the_truth` for what is left; `tests/lab/sim/test_old_leads.py`, `tests/lab/sim/test_swept_seeds.py`

**How it showed.** `production:64200001` warns of a sound leaf, `real-gear:64200008` gives a fifth of the rate, and `production:64400126` pages twice for one fault; none did so at `fd35bc44`. In `production:64400153` an unpaged black hole of 0.1% reads healthy, as it did then. Each was seen on a tree between that commit and `ac704699`.

**Cause.** The sound leaf was given another pod's losses, as in [K16](K16.md). The second page followed a first rate from a count that began before the fault: see [SRCH3](SRCH3.md). The other two were not traced. No proof among them used a shadow's sighting.

**Fix.** K16's, for the sound leaf. None was tried for the low rate.

**The black hole that read healthy** is traced and mended. Marked probes had cleared it at the old odds of 1 in 400. And a prober's fault that had ended 5 s before still explained the ToR's lost replies, so its unmarked ones passed too.
A quiet fault now explains losses only while it is seen to go on ([the journal](../earned-healthy.md); `tests/localizer/test_healthy.py::test_a_known_fault_explains_losses_only_while_it_is_seen_to_go_on`).

**At full size,** in one run of three at `716d08d2`, two links that lost 2% were given as 71% and 97.5%. Their tables were not kept, so the cause is unknown. A few moments or kinds of probe with losses and few counted probes give just that, by hand
(`tests/localizer/test_rate.py::test_losses_whose_probes_went_uncounted_are_not_told_as_far_heavier_loss`). A rate of 16 times the proof's is now given only if it has nearly all of the table's losses.
At first that held only above a quarter, and the next run at full size gave 0.1% as 8.4%. It now holds at any rate, which has not run at full size.

**Since details are [measured](../arms.md).** The low rate's test passes, but that may be luck: it still failed with the first version of the table, every run's draws have moved since, and its cause was never traced. Most rates are now read from probes and losses of one set; one that only a proof gives is not.

**Traced since.** After a gap in a mirror's copies, the table went on counting a fiftieth of the probes, and all of their losses. On the bench that tells 2% as 61%
(`tests/localizer/test_rate.py::test_a_gap_in_the_copies_that_is_over_does_not_keep_later_probes_from_being_counted`). A second cause made rates far too low. Both are mended, and [standing-parts.md](../standing-parts.md) has them.
In two runs at full size before that fix, 3 rates of 796 were out by more than 4: by 5, 11 and 12, from three or four losses or outages each. Two of those are guarded against; the third, 4 of 326 on a first page, is not.

**In eleven more runs at full size,** 4 of about 3,500 stated rates were out by more than 4. Two, of 7 and 14 times, had one kind of probe that lost 138 of 138, or 145 of 145: losses without their probes.
The table no longer takes those from the pass that opened its trial, which is their likely source. The other two, of one alert, told 2% as 0.3%, from three losses at a ToR without egress copies. Its routed probes were counted, and their losses were not, since a host may have had them.
Those probes are now left out. So is a link to a neighbour that loses far more, and small probes alone give a rate only from eight losses. [details-mended.md](../details-mended.md) has them all.

**What is left.** Three or four losses are now and then out by a factor of 4 by chance. The alert's text and the console give such a rate only as its interval, but the API's `estimate` is still there.
At full size 2% to 7% of events have so rough a rate, and about 1% of alerts never get a better one. A null there would break the readers of `ebbdb235`, and the check of rates would count each as wrong.

**In the drill `underlay`,** in one of three whole test runs of 0.3.0, an alert that fired after 0.8 s gave 0.42% for 0.1%, which fails the drill. It was not traced, so it may have another cause.

**One way to that result is traced and narrowed.** A first rate that is four times too high is corrected within 5 s if its arms are as high: 16 of 16 such alerts, made by hand in simulations of that drill. It is never corrected if it came from one kind of probe
while the others lost as usual: 0 of 16. The later probes are of those other kinds, and arm by arm nothing has fallen. Odds of e^4 were enough to take one kind's rate, so 8 losses of 1,900 small loopbacks beside 12 of 18,000 large ones gave 0.42%.
That now takes e^8 while the rest lose too (`tests/localizer/test_rate.py::test_one_kinds_bad_luck_does_not_give_the_rate_while_the_rest_lose_too`).

| drawn tables of four kinds of probe, at an even 0.1%, in 10,000 | before | after |
| --- | --- | --- |
| 9,000 probes: over 4 times too high | 6.3 | 1.1 |
| 18,000 probes: over 2.5 times too high | 14 | 1 |

Faults that take only one size read as before. At first the higher odds also held where small probes lose less, and `test_what_is_said` showed that this gave a tenth of the rate for bit errors. They do not hold there now. **This is not shown to be that run's cause,** since it is rare, and the run's record was not kept. It did not repeat in 14 real runs or 200 simulations at `ce5227de`.
Left to try: have the experiment send more of the kind that gave the rate.

**It has an expected failure again.** Three hand-built losses in 1,155 probes give an `estimate` of 0.26%, five times the low end of its own interval. The test accepts no rate at all there. It does not show the failure of `underlay`.
