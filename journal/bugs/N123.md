# N123: A quiet fault beside a faulty leaf is alerted late, or put on one link

- **State:** partly fixed
- **Kind:** other
- **Test:** `tests/lab/sim/test_hidden_faults.py::test_the_fault_is_found[two ToRs on the one sound leaf]`, `tests/lab/sim/test_side_by_side.py::test_a_tors_loss_is_put_on_all_of_it_in_time_though_one_of_its_leaves_loses_as_much`, `tests/lab/sim/test_claims.py::test_a_fault_is_told_once_and_truly[and no wait for the other link, nor for what lost copies leave at the far end]`; expected to fail: `tests/lab/sim/test_on_some_seeds.py::test_a_tor_is_told_from_its_link_in_5_s_though_its_other_leaf_loses_as_much`
- **Known issue:** While a leaf loses a little, the alert for as little loss on a ToR below it may not tell the ToR from its other link for its first six seconds or so.

**How it showed.** In both tests a ToR has two leaves, and one leaf's fault explains what is lost on that side. In the first, neither of two ToRs that drop replies was
alerted. In the second a ToR eats 0.1% from both leaves: of six seeds, one is alerted after 3.8 s and one names only the link to the sound leaf.

**Cause of the first.** The ToR's sure losses all lay on one link, and a whole switch is not named on those.

**Fix.** Replies that are lost at random on one link count against the ToR if loopbacks go up that link and are spared (`controls.is_link_clear`). The first test failed without it.

That left it to chance: four seeds of six passed. The analyzers keep four rows of a look for each place, and the ToR's few losses shared theirs with the many replies that the leaf ate. Now those
on their way to a leaf that has an eighth of them or less keep rows of their own (`analyzer/evidence.py`). It costs a few more rows from such a ToR. The first test failed without this too, and
`tests/analyzer/test_evidence.py::test_the_few_replies_lost_on_the_way_to_another_leaf_keep_their_rows_beside_one_that_eats_many` shows the cause.

**Cause of the second.** The other link loses twice what its leaf does elsewhere. The weighing allows a known fault half as much again as its estimate, so it cannot tell.

**Attempt that failed.** To prove the one link, and then widen it by the control of [N25](N25.md). That named the ToR within 3.4 s in ten seeds of ten. But it also paged a sound ToR,
in one run of four, when the first link's fault was its leaf's: the other leaf lost only on the way down, and was compared by probes that crossed it. With like compared to like no
alert of ten such runs was widened, but five of six faulty ToRs were still on one link when the test ends. It is kept only for far ends that send no copies.

**Fix of the second.** The link in view is proved by itself, and alerted (`weigh._link_in_view`). Then loopbacks go over the hidden link and over its leaf's other links, all by the same way through the leaf. If the hidden
link loses as much more as the proved one loses, by the odds that any rival needs, the alert names the whole ToR. The two seeds that were late or stayed on one link are now paged after 1.0 and 1.2 s, and widened after 6.4 and 7.0 s, which
the promises allow. The new test failed without it. No alert was widened in the twelve runs of [N248](N248.md)'s test, where the ToR is sound.

**Cost.** Up to 96,000 more marked probes a second, for at most 10 s, for a bad link whose switch has only lossy neighbours beside it.

**Another attempt that failed.** To give that comparison four times the probes, and the trial's other needs a quarter. Of the three seeds that had been widened after 5.4 to 6.4 s, one was after 1.7 s, and was then given a fifth of its rate; two were not
within 8 s. It was undone.

**A third attempt that failed.** To hold the link's page for up to 7.5 s while that comparison is undecided. Of three runs that had begun on the link, two were then first paged as the whole ToR, but after 5.3 and 6.3 s and not 1.0 to 1.4 s.
The third still named the link first, after 8.9 s. And where the link alone was bad, its true page came 2.3 and 4.4 s later. It was undone.

**What is left.** The old test wants the whole ToR named after 3.5 s. Until then its case differs from N248's only in that one link loses 0.2% and not 0.1%. Each loss there is worth odds of about 0.05, so it takes some 170, and a small fabric's
allowance of marked probes yields about 70 a second. The four seeds that pass do so since the ToR is proved before its leaf has lost much.
Nor can the first page say less: the link is true in both cases, and the whole ToR in only one.

**The first test again.** On other draws one ToR stayed a warning: what it lost on the way to the lossy leaf was put on that leaf, so its rate read half. Its severity now goes by the replies to its sound leaves (`inference/onward.py`), and it pages after 4.5 s.

What is left is vague and not false: the link that is named does lose.

**Since [WIRE3](WIRE3.md)** such an alert lists the whole ToR as a cause beside the link, until the other link has shown which it is. So it is still slow to become exact, but says nothing false, and the last test passes.
