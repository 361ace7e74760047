# How far folding can shrink the localizer

**Decision:** the localizer keeps its rules. Folding what was written several times, and two switches by size, took 46 of its 23,560 lines, where the aim is 15,000.
Of ten rarely used rules that were switched off, eight failed a test at once. The other two seem to be covered, and their deletion waits in [a patch](patches/two-covered-weighings.patch).
So that aim needs a model that replaces whole families of rules, and cannot be reached by tidying.

## The problem

The localizer grew with every mend. [An earlier census](doubts.md) looked only at the check before an alert. Nobody knew how much of the rest ever decides anything.

## The census

[A plugin](patches/rule-census.patch) noted, for each test, which branches, returned values and operands of `and`, `or`, `&` and `|` had an effect. It costs 3% of a simulation's time and changes no run.
It does not see inside compiled loops. It ran with the suite at d84c1213, which was stopped at 72%, so it has the 617 longest simulated tests, and lacks the short ones and nearly all of `tests/localizer`.

Of the 1,123 functions that it saw, 22 were never called, and those include warm-ups and protocols. A search of the source found one unused parameter, and one function that only tests called.
Many terms had an effect in under three tests. That says little while the short tests are missing, since a rule's own test is mostly a short one.

## Rules that were switched off

Each was chosen because it is long and seldom fires. It was run on the test that it was written for, or else on one in which it fired.

| rule | tests of the 617 in which it fired | without it |
| --- | --- | --- |
| `_by_telling_part` with `_is_on_both_sides` | 0 | a ToR's loss is put on its last uplink (`test_two_causes_or_one`) |
| `_without_uplinks` | 1 | no page (`test_unplaced_loss`) |
| `_dead_way_in` | 1 | that test passes, but a dead link becomes its whole ToR in `test_loud_faults` |
| `onward.py` | 1 | a warning in place of a page (`test_hidden_faults`) |
| `witnesses.py` | 2 | no page (`test_last_hop_outages`) |
| `is_an_outage`, which looks like a copy of `is_no_policer` | 1 | no page for a leaf above policed ToRs (`test_loud_faults`) |
| `counted_links.py` | 1 | `test_below_a_dead_link` fails |
| `_die_with_the_others` | 2 | a link is named for a whole switch (`test_side_by_side`) |
| `weigh_as_dead`, for dead twins | 4 | its test passes on both of its seeds and on five unused ones |
| `_dead_way_out` ([N874](bugs/N874.md)) | 12 | both cases of its test pass, on their seeds and on five unused ones |

The unused seeds were 84200001 to 84200005. Without both of the last two rules, five more tests in which they had fired gave their expected results. Eight such tests were not run, nor any short test in which they may fire.
By reading, `weigh_as_dead_alone` covers the first, and `one_link.weigh_as_link` the second. That was not traced.

The patch takes 46 lines. It was not applied, since it moves the draws of those runs and came too late for a run of the whole suite. `test_a_prober_has_no_uplink_to_be_dead` calls `_dead_way_out`, and must be rewritten with it.

## What was folded

Fourteen simulations that use this code gave the same probes, alerts and coverage before and after.

| what | lines saved |
| --- | --- |
| `uplinks.py`, `gaps.py`, `full_size.py` and `members.py` each searched for lost runs with no next hop, and put them on a switch. `evidence/unnamed.py` now does both | 21 |
| searches of the log, a row's hops, the cells that a fault hits, sums of routed probes, one formula of odds and Poisson's limit were each written out several times | 16 |
| the prober's rounds for side links and for hosts above the racks share `prober/counted_rounds.py` | none |

The four counts themselves stay apart. Each has its own test of what is missing, and one test for all would change every run without IP-in-IP.

## Rules that went by size

| deleted | what covers its case |
| --- | --- |
| a lossy prober left its racks only in a fleet of over 40 | it now does in every fleet. The simulated tests with a lossy prober passed unchanged |
| a busy fleet sought no uneven links, since its boosts' losses are not all told from the baseline's | each route's losses count once. Two runs of `larkfield-production` that have this change passed, with 5% of switches `partial`. Its own cost was not measured |

`search/top_ups.py` still acts only where probers are busy. Other fleets have headroom in its place. A budget that follows the missing headroom would be the right form, but it would move every run with a headroom of 1, and was not tried.

## Wrong guesses

- That the files which place runs by counting share most of their 830 lines. Folding what they do share saved 21.
- That a rule which fires in no long test is dead. `_by_telling_part` fired in none of 617, and its own short test fails without it.
- That a passing simulation clears a deletion. `_dead_way_in` and `_die_with_the_others` each passed the first test that was tried, and failed the second.
