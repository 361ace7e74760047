# Ten doubts before an alert

The check before an alert is a table of ten named doubts (`localizer/inference/doubts.py`), where it was some forty tests in one function and its helpers.
Ten vetoes were deleted, since none ever stood alone between a sound switch and a proof. Two others became one, and two now hold at every size.
The code is only about 30 lines shorter: most vetoes do decide something, in at least one fixed test.

## The problem

Each veto was added for one failing seed. Nobody knew which still mattered, since later and more general rules had come to cover many.

## How it was measured

| option | cost | |
| --- | --- | --- |
| run the suite once without each veto | 8 core-hours for each of about 40 | not done |
| note which vetoes hold at each weighing | one run | too weak: a veto of single losses matters only if too few are then left |
| **check each weighing again without each term** | one run, at no cost that could be measured | `benchmarks/deciding_terms.py` |

A term that never changes a verdict can go without changing any of those runs. Two terms may stand in for each other, so the candidates were also left out together.
That was done on the hand-built tests and on the new seeds, but not over the whole suite.

The data are 897 simulated runs of the fixed tests, 34 of a sweep (five campaigns, seeds from 82300001), the hand-built tests of `tests/localizer`, and 49 tests that are about the candidates, on two new seeds each.
A switch whose weighings met the same terms was looked into only every 0.25 s.

## What was deleted

| rule | runs in which it held | what covers its case |
| --- | --- | --- |
| `was_overrun`: no warning of congestion while the switch's mirror is overrun | 1 | the losses must be placed (doubt 4), and congestion must be proved twice (`Alerting._is_shown_again`) |
| `may_be_its_queues`: a late reply's loss at a switch that had a full queue | 2 | the queue is a rival in the weighing; doubts 7 and 8 |
| `may_be_twins`: losses bound for two switches that stopped together | 5 | `were_bound_for_the_dead`, and the controls for a hop that no copy shows (`is_side_clear`) |
| `would_die_on_any_link`: loopbacks, where all links of that side stopped them at once | 14 | `is_switched_off`, and the far end's controls (`is_far_end_clear`) |
| `may_be_bound_for_bad_uplink`: replies that the next switch's bad uplink may take ([N948](bugs/N948.md)) | 14 | the far end's controls, and `is_apart` |
| `may_be_eaten_as_they_turn`: a ToR's only looped uplink, until it takes routed probes | 0 | `candidates.py` prefers the ToR itself there |
| a link's far end has several dead links | 0 | `widened`, `is_unsettled`, and the far end's proved fault |
| loopbacks that have just begun to pass do not clear earlier losses | 3 | `is_side_clear` |
| a few losses lack the switch's egress copy, while most may be one neighbour's ([N410](bugs/N410.md), [N955](bugs/N955.md)) | 5 alone, all at faulty switches | `echoes.py`, which is the general form of this rule |
| a few of a prober's own losses lack their last copy ([L1](bugs/L1.md)) | 6 alone, all at faulty switches | the same |

The first eight never decided a verdict. The last two only put off the proof of a true fault. That some other rule held each time was measured; which rule it is, in the last column, is mostly from reading.

## What was folded

- `lost_beside_known_way` and `may_be_of_ended_fault` ([CELL2](bugs/CELL2.md)) each decide one hand-built test and no simulation. They are now one rule, `may_be_of_heavy_fault`.
- That a link needs several outages, and that its far end must not share them, held only for a busy prober, so no simulation ever met them. They now hold for every prober.
- A link that may be shut is now asked about after the question of one burst, and an unsettled far end before the far end's own fault. That can change the reason that a suspect is said to wait for.

## What stays, and why

| rule | runs in which it alone held back a sound switch | a faulty one |
| --- | --- | --- |
| the losses are placed (`is_placed`) | 74 | 308 |
| one burst | 59 | 623 |
| a rival comes close | 58 | 415 |
| it is switched off | 9 | 12 |
| its pod was cut off | 8 | 7 |
| a deep queue; a flapping link | 6; 6 | 12; 7 |
| it may still forward | 4 | 7 |
| it died while off; it went past unseen | 3; 3 | 4; 0 |
| no witnesses; a policer | 2; 1 | 11; 13 |

Here a switch counts as faulty if it, or its link's far end, has a fault at any time in the run, and one with full queues counts as sound.
`is_padded`, `is_shut_the_other_way`, `is_like_an_overrun_policer`, `_met_known_link` and `is_apart` never held back a sound switch in a simulation, but each decides a hand-built test.
`members.may_have_taken` decided one run, and `echoes.py` three, all at faulty switches. They stay, since each is the only rule of its principle.

## A wrong guess

That a veto which never decides in one run of the suite is not needed. Twelve were deleted on that ground. Other changes then moved every run's draws, and two fixed tests paged a sound switch.
So two are back: `may_be_its_probers`, and that losses on a dead link say nothing of the port on the switch's other side. Each had held before, always beside another rule.
The ten in the table have had that second run of the suite too, and no false statement was traced to them. That is weak evidence: those that held most often are the likeliest to be missed.

## What it found

The new seeds brought one false page that no veto held back ([W30](bugs/W30.md)), and twice a notice that was false for a second or two: `out_of_service` at `leaf1-2` in
`test_fabric_files::test_a_switch_whose_only_uplink_is_shut_is_not_said_to_have_all_its_links_shut`, under `--reseed 823` and `824`. The notice was not traced.

The table's other order of waiting moved the draws of `test_piled_up_trouble`'s case 63101012, and showed an older hole. A spine that is off, beside a faulty twin that the topology lacks, was held back only while replies went round it.
Once it was back, its old losses paged it. They now count for nothing (`Evidence.gone_round_at`).

## Folding the rules behind the doubts

Each family below said one thing in several ways, and is now one rule.

| deleted | what covers its case |
| --- | --- |
| `_only_link`, `_link_in_view`, `_worst_link`, `weigh_as_rivals_link` | `one_link.weigh_as_link`: where a whole switch cannot be proved, the link with the most losses is weighed, if no other can show a loss or it loses far more than they do |
| `_only_way_in`, `weigh_as_one_link` | `one_link.on_sole_link`: a proved fault whose many losses all lie on one link is that link's. It now looks at the way in too |
| `is_link_clear`, `spares_loopbacks`, `spares_routed_probes`, and their three callers in `located.py` | `one_link.spares_other_ways`: a link takes all probes alike, so it is sound if it spares those that go another way through the switch. It keeps the vetoes of all three, and asks for 8 losses where one asked for 4 |
| two counts of echoes from further on | `controls.echoes_at` |
| `has_counted_a_gap`, `is_misled_by_a_gap`, `Trial.was_dark` | `spans_start_of_gaps`: a count that began before its mirror was known to have gaps begins again |
| the test against a queue that drops 75%, which slow outages got | the test against one that drops 90%, which only fast ones got. A queue that dropped 92% was paged as an outage on one seed in four |
| `_settle` | the same step as `_fit` |

`is_placed` is now three questions: could the far end of the link, one known neighbour, or an unknown next hop have had the loss? `best_weighing` is two short tables of steps.

Of 350 simulations and hand-built tests near these rules, 15 failed with the folds. Ten of those failed without them too. Most of the ten came from [the rules for every size](one-set-of-rules.md#what-the-whole-suite-then-showed).
Of the other five, one was a known miss that now passes ([N26](bugs/N26.md)). Three passed again once other changes had moved their draws, and were not traced.
The fifth named a dead link from its other end. So where no loopback tests a link, it must again lose four times what the whole switch does, as `_worst_link` asked.

**One veto from the first table came back.** Loopbacks that had just begun to pass did clear a link of earlier losses, and `is_side_clear` did not cover that ([one set of rules](one-set-of-rules.md#measured)).

**The folds saved about 110 lines, where 2,500 were hoped for,** and the mends that followed them added about as many. The guess was that the many small files repeat each other. Mostly they do not: each has a control for a case that no other control meets, such as
a ToR without IP-in-IP or a leaf with one spine. A general rule must keep every veto of the rules that it replaces, and comes out nearly as long.

## Left to try

- Six files put routed runs on a link by counting what passed (`uplinks`, `gaps`, `full_size`, `members`, `twins`, `even_uplinks`; 830 lines). One table of routing's choices, by class and size, could serve all. It would change every run without IP-in-IP.
- `flows.py` tells a black hole by a dozen thresholds on 17 counters. One likelihood ratio over a repeat's three fates might do.
- `_by_telling_part`, `_is_on_both_sides`, `_without_uplinks` and `is_count_misled` did not fire once in about 220 simulations. Each has a case that no other rule covers, so they stay.
