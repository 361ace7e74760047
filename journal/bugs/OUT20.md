# OUT20: For 12 s after a leaf is added, loss at its ToRs reads too low

- **State:** partly fixed
- **Kind:** late or missed
- **Test:** `tests/lab/sim/test_changing_topology.py::test_a_tor_that_eats_probes_with_their_copies_is_paged_in_time_below_a_new_leaf`

**How it shows.** One of a pod's two leaves became new to the decider, and 2 s later a ToR there lost 0.1%. In eight simulated runs its alert gave 0.037 to 0.057%, five began as warnings,
and the page took 3.4 to 10.2 s, where it takes 1 s otherwise. None named a wrong switch or link, and the ToR never read healthy.

**Cause.** That of [OUT19](OUT19.md): losses on paths through the new switch are left out, and their probes are not.

**Not tried.** Hurrying the successor here too would make the whole cell `partial` for some seconds at each new leaf. The root fix is to leave those probes out of the counts as well, but the analyzers sum them by place before a decider's version is known.

**Since [K3](K3.md)** a loss that only passed the new leaf counts. On seeds 63500000-7, the four faults that left their copies were paged in 1.3 to 6.4 s, where 37749f4b took over 11 s for two. They read 0.047 to 0.084%. Two that ate their copies on the way down are as late as before, 10.6 and 11 s, against 0.9 s for one of them with no change: a loss that is last seen at the new leaf is still left out. Two that ate replies got no page, with the change or without: those look like silent hosts.

**Since details are [measured](../arms.md).** While the fleet has links that a decider lacks, its alerts say "at least" (`tests/lab/sim/test_experiments.py::test_below_a_new_leaf_the_interval_allows_for_the_losses_that_are_left_out`). The lateness is as it was.
