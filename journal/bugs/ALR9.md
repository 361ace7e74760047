# ALR9: Behind policed mirrors, quiet loss on one link or chip can read healthy once it is overdue

- **State:** partly fixed
- **Kind:** late or missed
- **Test:** `tests/localizer/test_healthy.py::test_a_link_that_by_chance_loses_half_of_what_is_due_has_an_end_that_is_not_healthy` for what is left; `tests/lab/sim/test_production_seeds.py`, `tests/localizer/test_healthy.py::test_a_link_whose_ends_are_healthy_loses_less_than_the_view_says_it_may`

**How it showed.** In `production:61000028` a spine's link lost 0.12%, and in `production:61000033` a spine's chip lost 0.3% beside a dead border. Every mirror was policed.
Neither was paged, and each read healthy for one or two readings, 11 s after it began.

**Cause, for the link.** Only marked loopbacks were tested for each link, and the policers allowed too few. Unmarked ones lost about ten there, but those were weighed only against the whole spine's 35,000.

**Fix.** `coverage/uneven_links.py` compares each link's unmarked losses with those of its lower end's other uplinks. It sends no probe, so no run's draws move.

**A wrong guess:** that a switch's uplinks get equal shares of the loopbacks. Those go round a faulty switch, so the other uplinks seemed lossy, and in `production:63400000` 5% more switches read `partial`. A link that was avoided is now no fellow.

**The chip lost nothing.** Its only link upwards led to the dead border. By the lab's record it harmed no packet until that border was back, and the spine read `masked` within a second of that.
So the test was wrong. It now shows that, and puts the same fault on each of the other two chips, where the spine must not read healthy. A sweep still reports the seed.

**Left.** The new test needs about seven losses, so it shows a fault and does not bound one. It is not made where probers are busy, nor for a link between two cells.

**Closed by a weaker statement.** To bound a link under what is due would take 2.5 times the loopbacks. So the view says what `healthy` does bound: one link may lose its lower switch's floor times that switch's uplinks.
That floor is now a true upper limit, which it was not while it ignored the losses ([the journal](../earned-healthy.md)).

**What remains** is that a link between that bound and the due rate can be paged late, and both of its ends read healthy meanwhile. The drills' check still counts that.

**It has an expected failure again.** The test of `ebbdb235` is back, and still fails. The weaker statement is true, but P26 was not changed, and a link that is due an alert can have two healthy ends.
