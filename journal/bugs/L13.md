# L13: Quiet loss is missed beside a prober that loses probes

- **State:** partly fixed
- **Kind:** late or missed
- **Test:** `tests/lab/sim/test_stutters.py::test_faults_beside_a_prober_that_loses_probes_are_alerted_in_time_under_policed_mirrors`, `tests/lab/sim/test_stutters.py::test_tors_that_drop_replies_are_alerted_in_time_beside_a_prober_that_drops_a_few_more`, `tests/lab/sim/test_lossy_prober.py`
- **Known issue:** A prober that loses probes keeps its racks if most probers do so, or if the probers reach different switches. Quiet loss in those racks can then be alerted late or never, from about 50 racks on; mend or stop that prober.

**How it showed.** In a simulated audit, 5 of 8 misses were beside a prober that lost 0.2%. With one that lost 1.1% and every mirror
policed (`production:700004`), a spine that lost 0.1% and a border that lost 0.9% were never alerted. With 48 ToRs and no policer, four
faults of 0.1% were all in time, the last at 8.5 s.

**Cause.** Unmarked probes cannot tell 0.3% from 0.2% in 10 s, and there are too few marked ones to watch all of that prober's racks.
Behind policed mirrors both switches became suspects, and then waited for `rival` to the end.

**Attempt that failed.** The localizer ordered such a prober to stand down, as one that stutters does ([O5](O5.md)), and to send only 4,000 loopbacks a
second to the top switches. It did so within a second in the test, but the border was still late in all four seeds, since its own mirror is overrun.
Three working days had no fewer misses, so it was not kept. Nor did it help to hold all trials within that border's limit, or to suppose its fault from
only the losses that it did copy.

**Fix.** Behind policed mirrors the cause was [N460](N460.md): the lossy prober explained the border's uncopied losses as well. The test was an expected failure until then.

**What that left.** With 50, 100 or 200 ToRs and a prober that loses 0.2% of its replies, three of its ToRs that lose 0.1% of replies are not alerted in 11 s. They do not
read healthy. Loss on the way down is alerted in time, and with a sound prober so is all of it.

**In the audit.** The audit's late ToRs had been put down to their policed mirrors, untraced. We simulated `crowded --seed 470001` without its failing nodes,
with its quiet ToR faults moved into the 20 s in which one of its two probers loses 0.2%. Thirteen ToRs were no suspects after 7 to 10 s, and all were that prober's. [scarce-copies.md](../scarce-copies.md) has the runs.

**Second fix.** The attempt above, kept this time (`search/lossy_probers.py`), at first for fleets of over 40 racks and now for all. It had been judged on small fabrics, where marked watches hide the need.
The prober stands down by the same message as one that stutters, so it takes its racks back if the others fail. It sends 4,000 marked loopbacks a second to the top switches meanwhile,
and returns about 11 s after its loss ends. In the test the three ToRs are paged in 1.0 to 2.0 s, and in one drill of it on real processes within 2.9 s.
As first written, every prober sent those loopbacks for a moment at its start. That moved every simulation's draws and failed twenty pinned tests, until cfa9218c. We had not compared the draws.

**What is left.** It keeps its racks if fewer sound probers than lossy ones would remain, or if some switch is within only some probers' reach. `tests/known_failures/L13.txt` lists a test of the first.

**The false notice is mended.** While every prober lost 0.2%, each border got `ambiguous_loss` and no prober got a notice. The probers now get `prober_loss` from 0.02%, where it took 1%, and its text gives both causes.
One of several top switches gets no notice for loss on its links to the probers (`tests/lab/sim/test_true_notices.py::test_while_every_prober_loses_a_little_the_probers_get_the_notice_and_no_border`).

**A false page is mended too.** When the draws moved, that scenario paged both sound borders: one lost 0.3% by chance, and so beat the probers as rivals. A loss on a prober's link now counts for a top switch
only if some other top switch loses under a quarter as much of that prober's probes (`inference/other_tops.py`, `tests/localizer/test_other_tops.py`). Top switches that all lose about alike there are never paged; the probers get the notice.
