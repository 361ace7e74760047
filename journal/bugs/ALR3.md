# ALR3: A ToR of a bonded pair that is off is paged when its partner dies

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/test_bonded_pairs.py::test_a_tor_that_is_off_is_not_paged_when_its_partner_dies`, `tests/lab/sim/test_bonded_pairs.py::test_a_drained_link_is_not_paged_when_the_same_leafs_link_to_the_partner_dies`, `tests/lab/sim/test_bonded_pairs.py::test_when_both_tors_die_no_listed_probe_is_said_to_have_gone_to_the_wrong_one`

**How it showed.** In an independent test on real processes, one ToR was switched off and its partner died 12 s later. Both were paged. In the simulator a drained link was paged likewise,
and with both ToRs dead each page listed probes that the other had taken.

**Cause.** There were two. Probes that neither ToR copies were dealt out evenly once both were silent. And the links to the one that was off never came to read as shut:
that takes routed probes which would have crossed them, and all of those were counted at the partner.

**Fix.** A ToR of a pair is expected to get at least half as many probes as its partner. An analyzer remembers which way routing went round, and deals nothing to it. The localizer corrects
the guess by the links' states (`other_ways.put_on_partners`). While both links are in trouble, a guessed probe is not listed against either ToR. A page for the whole pod leaves out the one that is off.

**A wrong guess.** That the analyzer's memory was enough. In a small rack it still dealt some probes to the wrong ToR, and a restart would erase it.

**Cost.** None measured.
