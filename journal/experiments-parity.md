# What the decider that experiments needs to replace the first

**Deleted since, with [the decider by experiments](experiments.md). Commit 2a57ba4d holds the code.**
It now hands over, pages for groups and for two causes, and gives the missing notices, by code that both deciders share.
It passes most small drills on real processes, and passed `tenth-production` once. **It still cannot replace the first decider:**
116 of 685 fixed scenarios fail with it, 27 of them by a wrong statement. [experiments.md](experiments.md) compares the two on held seeds.

## What is shared

| what | where | each decider gives |
| --- | --- | --- |
| facts that outlast a restart | `keeper.py` | an `Observer` |
| pages for groups | `groups.py` | `Stops` |
| the words for two causes; interfaces, bundles and servers | `causes.py`, `naming.py` | nothing |
| hosts that moved to another cell; the last hop's findings | `strays.py`, `coverage/notices/last_hop_source.py` | which ports are explained |

The first decider gave the same alerts and notices on two seeded scenarios before and after the first of these moves.

## Switches that have stopped

A trial needs a twin that passes. So none could name two switches that stop together, a ToR without IP-in-IP, or a whole pod. And `out_of_service` was said of
anything silent whose links had not been shown dead, which is no evidence.

| option | why not, or why |
| --- | --- |
| port `twins.py`, `cuts.py`, `gaps.py` and `starved.py` | four models of one question, over evidence that this decider lacks |
| **one experiment: route marked probes to the racks below, and count the shares** | for each stopped switch that routing still uses, as many replies die as pass one that works. None means off, all means dead, and anything between is a group's page |

It is in `shares.py` and `stopped.py`; `life.py` has what the keeper stores. It ignores the order of two stops half a second apart, and egress ports.
There it gives a true page for the group, where the first decider names the one.

## False statements, by cause

| what was said | cause | mend |
| --- | --- | --- |
| `last_hop_loss` below a leaf's black hole | replies that lack their ToR's copy were offset row by row, and clipped at 0; the offset is in other rows | the sum is not clipped; and it takes three reviews, with no policed mirror |
| the same for one port, below a corrupting link | an unmarked arm was compared with its rack's marked loss | it is compared with the unmarked |
| `up` or `down` for east-west loss on a link | the probes for each direction turned at the switch | they go through it |
| `prober_loss` after another prober died | its control was from before the loss | only probers that are sending are compared |
| `decap_limited` at a spine that drops all going down | replies passed it | routed probes must pass both ways |
| `unobserved_loss` at a policer | suspicion was taken for loss | `unmirrored.py` measures it against twins, and a known policer bars it |
| an all-clear across a gap, or while losses were on ways that no copy names | such time counted as clean | `spell.py`; those losses count |
| sound links listed | a trial aims at the port that lost, most of all while a flapping fault is on | links found together are merged if one chip or the switch fits; a link is tested against the others |

Of 14 seeds with false statements that were run again after most of these, 10 had none. **The last row is not closed.** `production:7800016` then listed both of a border's links to the probers,
and `real-gear:7800003` still puts a ToR's outages on one link, with the test against other links too. That test has shown no gain yet.
Of 20 new seeds (`innocent`, `flickering-mirrors`, `loud`, `failures`), 5 had a false statement and 3 a late or missing notice. Three of the five led to mends above,
and were not run again. No mend was measured alone in a sweep.

## Drills

On real processes, two or three at a time on 8 shared cores, by the second checker. One run each, at the commit of the hour.

| result | drills |
| --- | --- |
| passed at the first try | `bench`, `cables`, `chassis`, `congestion`, `crashes`, `false-all-clear`, `false-leads`, `long-absence`, `plain-switches`, `queues-and-bits`, `routine-and-faults`, `store-failures`, `whisper` |
| failed, and passed after a mend | `routine`, `blind-spots`, `three-a-second`, `tenth-production` |
| **fail**, only since too many sound switches read `partial`; 5% is allowed | `first` 10.9%, `quiet-loss` 10.2%, `eaten-copies` 8.2%, `tight-limits` 5.4%. In `eaten-copies` they are spines that are `masked` beside a quiet fault, and racks below a dead chip |

| drill | before | cause | after |
| --- | --- | --- | --- |
| `routine` | 40% `partial`; 1.36 million copies a second | once the log of losses had gone round, its scratch row passed for its oldest, and every switch lost its whole window. And the checks of a shut link, sent to hosts that are off, kept a trial open at each such ToR | passes; 0.31 million |
| `blind-spots` | 62% `partial` | loss at a switch with no mirror was never known, so the baseline never went round it | passes |
| `three-a-second` | 0 of 4 | no room for arms; the census now stands in for them | 4 of 4, the worst in 9.2 s |
| `tenth-production` | 58 of 60 in time, 24% `partial`; with only the first of `routine`'s mends, 57 and 19% | probably `routine`'s second cause | 60 of 60, p50 2.6 s, worst 8.7 s, no false page, 4.0 cores |

## The fixed scenarios

`pytest --experiments tests/lab/sim` at 3ce73c72, less `test_same_packets.py` and the files that are only for this decider. The sorting is model-labelled, mostly from each assertion.
*Vague* is true, but says less than the test asks. *Late* includes missed, and sound switches that read `partial`. *Its ways* reach into the first decider, or count its updates.
*Known* are expected to fail with the first decider too. Three of the late ones were mended afterwards: one in `back_but_dead`, and two in `below_a_drained_leaf`.

| file | run | pass | wrong | vague | late | its ways | known |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `above_the_pods` | 7 | 6 |  |  | 1 |  |  |
| `alert_life` | 26 | 19 |  |  | 5 | 2 |  |
| `back_but_dead` | 2 | 1 |  |  | 1 |  |  |
| `below_a_dead_link` | 1 | 0 |  |  | 1 |  |  |
| `below_a_drained_leaf` | 8 | 4 | 2 |  | 2 |  |  |
| `bonds` | 8 | 3 | 1 |  | 3 |  | 1 |
| `claims` | 12 | 8 | 2 | 2 |  |  |  |
| `controls` | 10 | 9 |  |  | 1 |  |  |
| `coverage` | 6 | 4 | 1 |  |  | 1 |  |
| `cut_off_pod` | 17 | 13 |  | 2 | 1 | 1 |  |
| `dead_border` | 1 | 0 |  |  | 1 |  |  |
| `dead_twins` | 14 | 13 |  | 1 |  |  |  |
| `directions` | 4 | 1 |  |  |  | 3 |  |
| `fabric_files` | 30 | 20 | 3 |  | 6 |  | 1 |
| `failures` | 25 | 24 | 1 |  |  |  |  |
| `full_queues` | 6 | 4 | 2 |  |  |  |  |
| `hidden_faults` | 9 | 7 | 1 |  | 1 |  |  |
| `kinds` | 7 | 5 | 2 |  |  |  |  |
| `lone_prober` | 8 | 7 | 1 |  |  |  |  |
| `look_alikes` | 19 | 16 |  |  |  | 2 | 1 |
| `narrow_wire` | 2 | 1 |  |  |  | 1 |  |
| `no_ip_in_ip` | 9 | 3 |  | 1 | 4 |  | 1 |
| `own_drops` | 7 | 2 |  |  | 4 |  | 1 |
| `policed_chip` | 1 | 0 |  | 1 |  |  |  |
| `policed_fabrics` | 8 | 4 |  |  | 2 |  | 2 |
| `properties` | 12 | 11 |  |  | 1 |  |  |
| `several_links` | 13 | 7 |  | 4 |  | 2 |  |
| `side_by_side` | 13 | 8 | 1 |  | 2 |  | 2 |
| `simulation` | 48 | 35 | 3 | 1 | 6 | 1 | 2 |
| `sound_switches` | 28 | 22 |  | 3 | 2 |  | 1 |
| `stalled_hosts` | 21 | 11 | 1 |  | 5 |  | 4 |
| `stutters` | 8 | 6 |  |  | 1 |  | 1 |
| `total_loss` | 17 | 12 |  |  | 3 |  | 2 |
| `two_causes_or_one` | 9 | 6 | 2 |  | 1 |  |  |
| `two_faults` | 6 | 2 | 2 |  |  | 2 |  |
| `unplaced_loss` | 18 | 12 | 2 |  | 3 |  | 1 |
| `what_is_told` | 7 | 6 |  |  | 1 |  |  |
| `working_day` | 7 | 5 |  |  | 1 |  | 1 |
| **all, with the files below** | **685** | **545** | **27** | **15** | **59** | **15** | **24** |

These have no new failure: `after_a_stall` 1, `background` 6, `blindness` 5 of 6, `busy_hosts_at_a_failover` 4, `campaigns` 60, `cell_owners` 4, `changing_topology` 5,
`clear_under_a_stall` 2, `cut_off_in_a_gap` 11, `cut_seeds` 6, `cut_through` 2, `dark_pod` 8, `dead_or_shut` 3, `dead_since_the_backup` 2, `deep_queues` 1,
`double_takeover` 1, `flapping_in_a_failover` 2, `flapping_last_hop` 1 of 2, `held_for_maintenance` 6, `host_ports` 6, `last_hop_outages` 2, `mirror_gaps` 1,
`off_across_a_restart` 10, `ordinary_fabrics` 11, `out_of_view_after_a_restore` 4, `overflowing_capture` 1, `partial_cuts` 3, `probe_budget` 2, `production` 6, `rechecks`
1, `restored_alerts` 8, `restored_beside_trouble` 8, `routine` 15, `silences` 3, `twin_leaves` 1 of 2, `unlisted_switch` 5, `unseen_deaths` 11.

## What stands between this decider and deleting the first

1. **Sound switches are paged:** a ToR between two faulty leaves (`claims`); a leaf with two bad links, from their far ends (`simulation`); a ToR below a bundle's member (`fabric_files`);
   a spine for a lone prober's loss (`lone_prober`); queues that drop over 90% (`full_queues`).
2. **Link or whole switch** is often wrong where few links can be compared, or several are bad.
3. **A second fault at an alerted switch is not sought,** nor a change of kind: a black hole that turns into random loss stays a black hole.
4. **Loud faults that are never paged:** a leaf that drops all from above after its copy (`properties`); total or heavy loss on a link or a side without IP-in-IP;
   faults at stalled racks; a dead ToR with bonded servers; a leaf while the only prober is in trouble.
5. **An alert stays open** once no loopback or copy can test its place. The first decider falls back on replies.
6. **Racks read `partial` below any loud fault,** since the marked watches share one allowance.
7. **The bench in `tests/localizer`** says which routes are probed, and reads the first decider's weighings. This decider chooses its own routes, so those cases must be rewritten as scenarios. None has been.
   It also still imports `Baselines`, some tuned times and some notices' words from the first decider's folders.

## Wrong guesses on the way

- Sending a link's probes *through* the switch crashed the localizer at a ToR, which has only hosts below.
- The first test for `out_of_service` was that no probe got beyond the top switch. With every mirror off that held too. The top switch must now copy them.
- A ToR from which nothing leaves first waited 5 s for a late reply, which made a true page too late for its test. A stalled rack now has about 4 s for its first reply.
- A floor for replies that are lost above a ToR and lack its copy changed next to nothing in `eaten-copies`, and was taken out.
