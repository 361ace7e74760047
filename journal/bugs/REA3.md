# REA3: While a ToR has an alert, its leaf's east-west loss from that ToR is unseen

- **State:** partly fixed
- **Kind:** late or missed
- **Test:** `tests/lab/sim/test_still_wrong.py::test_a_fault_is_paged_in_time_beside[an alert for the ToR below]` for what is left; `tests/lab/sim/test_side_by_side.py::test_a_leaf_does_not_read_healthy_if_it_loses_far_less_than_the_alerted_tor`, and the tests before it

**How it showed.** In an independent test on real processes, a leaf dropped 5% of what an alerted ToR sent east-west. It had no alert, read healthy, and passed `verify`.

**Cause.** Loopbacks go round a faulty switch, so none crosses the leaf from that ToR.

**Fix.** A switch does not pass while one below it has an alert for the whole switch.

**Second fix** (`search/faulty_links.py`). After 5 s, 2,000 marked loopbacks a second cross the uplinks of each switch that the baseline goes round.
A ToR whose fault is shown to spare loopbacks is no longer gone round at all, nor does its alert hold back its leaf's. So beside a ToR that loses 2% at its hosts, the leaf's 0.3% is paged.

**Left.** If the ToR's fault takes loopbacks too, the leaf is paged only for over 16 times as much, and for quiet loss it can read healthy. None of these probes is sent where policers are known, or past a switch that loses over a quarter.

**The false `healthy` is closed.** While loopbacks go round a switch that loses over 1%, the switches above it read `masked`. Of a link to a switch with a quieter fault the view claims nothing, since that switch has no floor ([ALR9](ALR9.md)).
The cost is that a ToR's leaves are `partial` for as long as it loses so much. The missed page remains.

**It has an expected failure again.** Beside a ToR that loses 40%, the leaf's 0.3% was paged on none of seeds 1 to 4.
The false `healthy` is **not** closed either. Beside a ToR that loses 0.4%, a leaf that drops 0.1% of that ToR's east-west traffic was never paged, and read healthy after 10 s on three of seeds 1 to 6. Without the ToR's fault it never read healthy, and five of the six were paged in time.
No check sees that, since `overdue_never_healthy` is content if either end of a link is not healthy. `test_a_leaf_does_not_read_healthy_while_it_loses_what_is_due_from_a_tor_with_a_quiet_fault` shows it.

**Tried: more probes.** With 8,000 marked loopbacks a second over those uplinks, from 1 s after the alert, the leaf read healthy when overdue in none of 8 seeds, against 4. It was paged in only one.
It was not kept: it makes a small simulation 45% dearer, and 250 faults would take two million marked probes a second.
