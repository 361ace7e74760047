# REA3: While a ToR has an alert, its leaf's east-west loss from that ToR is unseen

- **State:** partly fixed
- **Kind:** wrong answer
- **Test:** `tests/api/repair/test_verdicts.py::test_no_switch_passes_while_east_west_probes_go_round_an_alerted_one_below_it`; open: `tests/lab/sim/test_side_by_side.py::test_a_leaf_does_not_read_healthy_while_it_drops_what_an_alerted_tor_sends_east_west`

**How it showed.** In an independent test on real processes, a leaf dropped 5% of what an alerted ToR sent east-west. It had no alert, read healthy, and passed `verify`.

**Cause.** Loopbacks go round a faulty switch, so none crosses the leaf from that ToR.

**Fix.** A switch does not pass while one below it has an alert for the whole switch.

**Left.** The leaf still reads healthy, and is not paged. Not tried: keeping loopbacks through a ToR whose fault they cannot meet.
