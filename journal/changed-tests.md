# A second reading of changed tests and checkers

Each test and checker that changed between `e90436e4` and `47bb90b4` was read by someone who wrote none of the changes, as were some earlier ones.
Five had become weaker, and all five were mended. The rest are as strict, or follow a change of design that is named below.
This was reading only: no test was run against code with its fix taken out. [Another reader](#since-2a57ba4d) did the same for the changes since `2a57ba4d`. [A third](#since-148eb055) read those since `148eb055`.

## Weaker

| what | how | now |
| --- | --- | --- |
| `checks/precision.wrong_part` | "that link, or its switch" was precise on any fabric, and skipped the check of the chip. A decider that always hedged would have passed | only for a switch's only uplink, where `test_same_packets` shows the same bytes |
| `localizer/test_cell` | the fleet ignored orders, so their work was not counted | orders are taken again, and both fleets have the same one suspect |
| `prober/test_pacing` | it lost the case of a prober that is far behind on a full machine | it is back |
| the audit's check that Alertmanager has an alert | any alert with that `switch` label counted, so one of the new notices could stand in for a page | only a `SwitchFault` counts. Its author made this change, and nobody else has read it |
| `experiments/test_health` | a new file of that name replaced two tests of a false `healthy` (`b70ca2dc`) | both are back, and pass |

## They follow a change of design

- `test_top_ups`: loopbacks on one route now count for 82% at a busy prober, where they counted for nothing. That rests on a fault being the whole switch's.
- `test_rates` and `test_pacing`: the sparing pace is gone, and what replaces it has cases of its own. X13's test passes unchanged.
- `drills/dead-switches`: total loss after a ToR's egress copy is due only `not_healthy`. The manual has long listed that as undecidable, and a decidable event was added. No test shows the same bytes, and the drill was not run again.
- `test_cut_off_pod`, `test_side_by_side` and N123's test accept a page that lists causes. `test_monitoring` allows series for an alerted switch.
- `test_check`, `test_containerlab`, `test_reach` and `netbox/test_import`: bonded servers and further racks are probed. The last was not run.
- `test_total_loss` was split, and the half about notices became an expected failure ([N970](bugs/N970.md)). That is a regression which is recorded, not one that is hidden.
- `plan/test_arms` checks that an old plan is read, and no longer that a new one is written alike.

## As strict

`test_alert_life` and `test_claims` now force the state that their seeds no longer reach, and assert the same of what follows. `test_several_links` allows a corrected rate, with no page.
`test_old_alerts`, `test_notices`, `test_remembered`, `test_switches` and `test_express` assert more. `test_own_drops`, `test_rechecks`, `test_new_topology`, `test_overflowing_capture`,
`test_same_packets`, `test_direction`, `test_slow_ledger` and `test_supervisor` changed only how they reach the code. One case of `experiments/test_verdict` went with its feature.

The new test of a repair in `test_night_shift` asks `verify` up to five times while it says `unknown`. It shows that a verdict is right, and not that one comes.

## The checkers' allowances

| allowance | verdict |
| --- | --- |
| `host_moved` while a changing topology lists a host elsewhere | true, and bounded in time |
| `prober_link`, or `switched_off`, at a prober's only switch | true: the same bytes are shown |
| `blind` with all mirrors off | true |
| `ambiguous_loss` at a twin that went off as the other died | true, within 2 s. The same bytes are shown only for two spines |
| `prober_loss` at a prober's only switch | true if its words name that switch too, which the checker does not read |
| a bundle's rate, between one member's and the mean | true to the manual, but wider than P18's factor of 4; the list of promises says so |
| a bond's two NICs share their count of probes | true: the wire shows only the address. It cannot show that one cable is neglected |

## Since 2a57ba4d

No test of today's core that passed has another seed or limit, or has become an expected failure. No checker has a new excuse.

| what changed | verdict |
| --- | --- |
| `test_ledger`, the watch that missed an event | as strict: the event is now sure to have been missed |
| `test_quota`, brief seals | as strict: the same 2.5 MB, limits and assertions. It no longer shows that values of 0.5 MB count twice for a moment |
| `test_stale_reads` | as strict: it carries the stores' bytes itself, and holds back the same ones |
| `test_warnings`, restarted localizers | stricter: it reads what Alertmanager is sent, where it asked one predicate. It was an expected failure |
| `test_flapping_last_hop` ([N544](bugs/N544.md)) | rightly replaced. It demanded a page, and was an expected failure. The same bytes are shown for its first three spells, on a fabric without noise |
| `checks/load`, `checks/outcomes` | they know the NICs above the racks, and hold those to `nic_cap` too |
| `test_left_out`, `test_check`, `test_port_numbers`, `test_fabric_files`, `test_gear` | they follow the design: empty racks and hosts above the racks are probed, more spellings are read, and a warning went with its cause. Each still has a part that is left out, or a mistake that is refused |
| `test_reload`, a ToR whose hosts leave the file | it now has a ToR that is left out. Its old case is now simulated, with the rack empty for 70 s where it was 2: `sim/test_changing_topology.py` |
| `test_on_linux`, a pair of ToRs | it asserts more. Two of its three servers are now bonded, so a pair with no bond is not run on Linux |
| `test_probing`, what is excluded; read by a third reader | the same assertions, after a wait that an earlier test's pause rightly needs since [OUT9](bugs/OUT9.md). It no longer shows that a host is clear at once after its neighbour is excluded |
| `test_work_and_size` | as strict: it counts the lines of the package, whatever the checkout is called |
| `test_all_clear` | one test came and went with its rule |
| `test_above_the_pods` | one test went, whose stricter twin passes |
| `test_evidence`, `test_bounded_work`, `test_what_is_said`, `test_large_probes`, `test_changing_topology`, `test_warm_up`, `test_process`, `test_proof`, `test_loud_neighbours`, `test_sealer`, `test_held_messages`, `conftest` | only how they reach the code, or more assertions |

**The deleted decider's simulations** were first deleted with it. Run on today's core, 31 of their 37 cases passed. The other six:

| case | now |
| --- | --- |
| a second class begins to lose | a wrong answer: the alert went on naming one class. Mended ([TRU7](bugs/TRU7.md)) |
| a ToR dies during a restart; a black hole for replies without IP-in-IP | expected failures ([CORE1](bugs/CORE1.md), [CORE2](bugs/CORE2.md)). The other decider passed the first |
| a ToR that drops everything | due in the promised 10 s, where that decider was held to 5. It took 6.1. It stays so: this core waits 6 s for stalled hosts before it blames their ToR |
| east-west loss on a chip's only link | may be named as its switch within those 5 s. The strict form passes on some draws only. By reading, no fault can be supposed on one way of one port, so the port and the way fit alike |
| few marked probes at a lightly congested ToR | dropped: it was that design's own. Today's core sends 18,000 a second there, against its limit of 4,000. The page is still checked |

Eleven of the 31 were not kept: five of stopped switches, four of notices, the census alone, and the warning for 0.01%. Their subjects have other tests.

## Since 148eb055

A reader who wrote none of them read every change to the checkers and the audit, and every test that lost or changed a line, up to `91ab07e6`. One was an excuse, and is undone. That reader's own changes, to `test_strict` and for [OUT19](bugs/OUT19.md), have had no second reader.

| change | verdict |
| --- | --- |
| drills count the quorum as lost if a store fails within 1 s of another's return without its disk | **an excuse, undone.** Only one process is down then, and the second was fitted to how long our store takes to load. The audit keeps the rule that it had. So `together` again fails the drill's own verdict ([OUT18](bugs/OUT18.md)) |
| P40 takes a link's alert at either end | right, and stricter: the open alert must now name the fault, where any alert at that switch did |
| `alerts_durable` ignores when parts were read | right: that is the reader's clock, which was always ignored for the alert itself. A new test shows that a lost part is caught |
| a `maintenance` notice may show from its request | right: the write comes before its confirmation. It still may not show before the request |
| twenty of the audit's checks became calls of the drills' | as strict, rule by rule. A late all-clear is now excused by a later fault on the same switch, and a notice no longer by an event that begins within a second |
| a crashed process fails a drill | stricter |
| the wire is recorded until the last faults have ended, for 0.5 s at most | as strict: `ended_at` moves with it, and more listed probes can be checked |
| the lab's changes of topology spare a rack whose host an event names | it narrows the load: no generated change now removes the ToR of a host that is off. Named switches were always spared |
| `test_rings`, a paused lab | as strict: the lab's count must equal the probes that the wire took, now that a slice can be taken in part |
| `test_undercount`, a very young fault | weaker by design: it no longer wants a large fleet's estimate above half the truth, since the rule that gave that could multiply a rate without bound ([CHG7](bugs/CHG7.md)). The interval must still hold the truth |
| `analyzer/test_evidence`, a mirror that cuts routed runs short | its runs went from 8 probes to 12 after the rule was narrowed, so nothing shows that runs of 8 measure a mirror. Both this test and the one above are newer than `148eb055` |
| `known_failures.txt` | five lines went, whose tests now pass. One came, for a new test |
| `test_usual_copies`, `test_large_probes`, `test_builder`, `test_on_linux`, `test_changing_topology`, `test_twin_leaves` | they keep every case and assertion, and add some |

**The lab's speed-ups flatter nothing that was compared.** The labs of `148eb055` and `3f222386` were given the same trains of probes under 200 random sets of faults and conditions. Replies, copies, fates and counters were the same, byte for byte.
A drill that fills a large machine now keeps the probers, the lab and the other nodes on separate cores, and the lab has the probers' priority. That changes no packet, but the fifth more probes that it buys is the runner's gain, not the system's.

**`healthy` means no less.** No threshold, rate or default changed, and `bounds/healthy.py` and `lossy_links.py` do the same sums in compiled loops. This was read, not run side by side.
One rule is wider: a rack that changes probers counts as probed for 1.5 s in a fleet of several cells, as it already did in one cell. It must still pass the test of its loss.

`test_routed_runs_measure_a_mirror` was itself new when `LEAST_CUT` went from 4 to 8, and its run then went from 8 probes to 12. A second reader found that it still asserts exact counts on both sides of that bar.

## Since 37749f4b

Read by someone who wrote none of these changes. It was reading only. The changes to the notifiers' own tests were that reader's, and are not judged here.

| what | verdict |
| --- | --- |
| `checks/staleness.no_blind_all_clear` | stricter at a link's far end. But its new exception for an alert that is handed over also excused a switch whose own alert resolved and fired again in one reading. The reader narrowed it to the far end |
| `benchmarks/repair_load.py` | weaker: `drain-check` may take 7 s more, for which it now waits for evidence. Nothing bounds its computing at 1 s any longer |
| `test_reload_failures`, a dead prober's batches | its change was replaced after it failed. As strict: the old change no longer restarts the analyzer, the new one does, both by file and by `apply`, and the limits are the same |
| `test_following`, and the following analyzer of `test_two_topologies` | removed with the guessing that they required |
| `test_applying`, a restart with a file of its own; `test_quota`, seals in a shortage; `test_switches`, the operator's table and unguarded decapsulation | each required a bug, and now forbids it, on the same input |
| `test_moved_alerts` | as strict. Its holes are now those of a ledger as 0.2.0 left it. The test of curves moved to `test_ages` |
| `checks/downtime`, `coverage._disturbed` | new excuses, but only for pauses and exclusions, which no earlier scenario has. One excluded rack counts as fewer probes for the whole fleet, which is wider than it need be |
| `checks/precision`, `paging`, `catalogue`; expected failures | stricter. A vague alert is labelled, and still fails |
| `test_checks`, a vague warning | its update now says that it grew, as a new check demands |
| `benchmarks/store_damage.py` | it leaves out one new key, which a restore writes. All that it compared, it still does |
| `test_unlisted_switch`, lossy mirrors; `test_old_topologies`, a damaged copy | both are newer than `37749f4b`. The first got a smaller fabric and one-way loss, so that it fails without its fix; its first case is no longer run. The second stops two archivers that raced with it |
| hand-made views, `test_drains`, `test_between`, `test_rounds`, `test_newcomer`, `test_stored_samples`, the simulations' `assert_none` | new inputs and signatures; the same assertions |

Another reader found the notifiers' changed tests as strict as before. A third read the last changes, and found `test_confirmed_topology` weakened by BRD2's fix:
its model took the topologies that had been replaced from the product, let one machine's old edit win, and a case of the upgrade no longer started every machine.
The model now keeps its own list and asks for agreement, and the case asserts what follows once all have started. The product passes that unchanged.

## Since a1d2b46b

Two readers who wrote none of these changes judged them, by reading only.

| what | verdict |
| --- | --- |
| `test_growth`, loss that becomes corruption | **weaker.** Its input doubled, and the old input must now not page: the cost of SRCH3's mend |
| `checks/paging.growth_is_said` | narrowly looser: a link may become its switch without a page, if that was a listed cause and no fault began. `growth_true` now runs in every drill |
| `test_production_seeds`, a quiet chip | replaced: that fault harmed no packet while its border was dead. Its filter also hides readings after the border is back, and should not |
| `test_clustered_peers` | replaced, as the old one never ran the product. As strict, but an all-clear while the peers settle is no longer tried |
| `test_slow_peer` | its stand-in ignores the new repeated all-clears; the same assertions |
| `test_drains`, trouble in a ToR; `test_confirmed_topology`; `test_stored_samples`; `test_rise_to_critical`; `test_xdp` | as strict, or stricter |

Not read by a second person: the expected failure of `test_simulation[every-kind]` now also accepts a needless second page, which the newly added `growth_true` finds;
`test_parts`' rack that is out of sight has no traffic in its `unknown` half; and `test_claims`' quiet bad link, unchanged, is an expected failure of [N4](bugs/N4.md) again.

Since then `test_growth` has its former input, both of those expected failures are as they were at `a1d2b46b`, and the quiet chip's filter ends when the border is back. The excuse in `growth_is_said` stays: see [SRCH3](bugs/SRCH3.md).

## After `fd35bc44`

Two independent readings covered the changes up to `51a16fe7`.

| what | verdict |
| --- | --- |
| `test_growth`, loss that becomes corruption; the quiet chip's filter | as strict as before `fd35bc44` again |
| `checks/paging.growth_is_said` | keeps its excuse: without it, it demands the page that `growth_true` forbids |
| DRN1's and U5's tests | replaced, and as strict. The old "shut" link went on carrying traffic |
| `test_parts`, a rack that is out of sight | a looser rule; one real run with loss on that rack's uplink still answered `unknown` |
| `test_simulation[every-kind]` | an expected failure only for `healthy_when_quiet` |

Not read by a second person: four tests that passed are now expected failures, unchanged ([REG1](bugs/REG1.md), [REG2](bugs/REG2.md), [REG3](bugs/REG3.md), [REG5](bugs/REG5.md)), and N970's pattern also takes REG3's failure.
OUT20's test passed once the draws moved, with nothing mended, so it has a third seed, the one of 16 that still shows the bug.

## After `51a16fe7`

Read by someone who wrote none of these changes. Up to `9ffa64ad`, no other test lost or changed a line.

| what | verdict |
| --- | --- |
| OUT20's third seed | stricter: both former seeds stay, with the same assertion, and all three must pass |
| `test_two_ports::test_each_is_verified_by_itself` | as strict again since `51a16fe7`. For a while it compared the product's names with the product's own; it now spells out both ports. It is newer than `37749f4b` |
| `checks/paging.growth_is_said` | newer than `37749f4b`. It needs its excuse, but that was **too wide**: any update between a new fault and the widening hid the missing page. It now counts from the last page. The product does miss that page: [TRU21](bugs/TRU21.md) |
| N124's pattern | stricter: `every-kind` may no longer have a late alert |
| N970's pattern | **looser:** it took REG3's failure too. Since REG3 was mended it has its former pattern |
| `test_warm_up.never_run`, changed after `9ffa64ad` | stricter: it also counts the steps that are not cached |
| REG1, REG2, REG3 and REG5 as expected failures | the tests are unchanged. They were regressions, each filed with its own pattern |

The EOS configurations of `test_switches` now close with `end`, as a switch's do ([ROLL3](bugs/ROLL3.md)). `test_warm_up` also looks at steps that are not cached ([KEEP5](bugs/KEEP5.md)).

## When `as_of` became necessary

A second reader found these as strict, but for the audit: it now sends no plain request, so only the tests show that one undoes nothing. These demanded that a request without `as_of` or `seq` replaces an earlier change, which is [U9](bugs/U9.md).

| what | change |
| --- | --- |
| `test_queued_requests.py`, and three tests of `test_cut_off_node.py` | gone with `api/late_requests.py`, whose insides they read. `test_undated_requests.py` refuses such a request at any age |
| `test_late_requests.py` | the held request is still plain, and the verdicts are the same. The requests that overtake it, and those in quick succession, have `as_of` |
| `test_given_up_requests.py` | the queued plain request gets 428, and no longer 409 |
| set-up requests in `test_strangers`, `test_coverage_at_once`, `test_largest_requests`, `test_distinct_pages`, `test_repair_desk` and `test_agreement`; the audit's three chores of maintenance | they pass `as_of` or `seq` |

## With probes for a ToR's own address

Not yet read by a second person. See [pings.md](pings.md).

| test | change |
| --- | --- |
| `test_look_alikes::test_a_mirror_that_stops_just_as_its_hosts_drop_everything_is_listed_beside_a_death[sound]`, `test_last_tor_of_a_pod::test_a_page_for_one_without_ip_in_ip_lists_its_mirror_and_hosts`, and the two tests of those pairs in `test_same_packets` | each demanded the very page that N115's and NET6's tests forbid, in the same scenario. Each now has a ToR that answers no ping, and the same verdict |
| `test_not_even_if_it_answers_no_ping`, in `test_look_alikes` and `test_stopped_tors` | new, so that the seven cases of a ToR that still forwards are not made easier by its answers |
| `test_sound_gear`'s test of ALR7's wording | it first had the dead members, which are paged only on some draws, and lost its page when the draws moved. It now has the ToR's own black hole, which gets the same page, and the same assertion |
| `checks/either.py`, `test_either` | stricter: silent hosts and a stopped mirror excuse a page only if the ToR answers no ping. A rack that is off excuses one only if its ToR drops before it copies |
| `test_look_alikes::test_nor_if_its_queue_drops_everything_while_it_is_full` | W2's expected failure, removed. It demanded no page for the bytes for which `test_one_that_drops_all_of_it_is_listed_beside_outages` demands one. `test_sound_gear` now demands that the page is true of a queue |

## When unseen members and unlabelled tops stopped being guessed

Not yet read by a second person.

| what | change |
| --- | --- |
| `test_parts::test_a_drain_that_one_dead_member_would_make_unsafe_is_not_safe` | it demanded `safe` for the very drain that [DRN2](bugs/DRN2.md)'s test demands not to be. Its last two drains must now be `unknown`, and `safe` for a share that one cable in each bundle keeps |
| the two unlabelled cases of `test_wirings` that were [CLI3](bugs/CLI3.md)'s expected failures | they demanded the right count from a wiring that has two readings. They now demand no count, and a range that holds the right one. The labelled cases are as before |

## When `preflight` began to list the ports that it cannot aim at

Not yet read by a second person.

| what | change |
| --- | --- |
| `test_in_the_lab::test_a_port_that_a_mirror_lacks_is_found_without_ip_in_ip`, [RUN6](bugs/RUN6.md)'s expected failure | its scenario stays. It demanded that the port is found to be lacking; as `..._is_not_passed_without_ip_in_ip` it demands that the port is named as not tested. That is weaker: the bug is closed by a weaker statement |
| `test_in_the_lab.is_of_storage` | this stand-in for a mirror's rule matched the whole byte of the DSCP. Since probes have ECT it takes any ECN bits, as a switch does |

## When the ledger's lost data was closed

A second reader, who wrote none of them, found one weaker. The `Receiver` set aside that message at any time, so one that came late and closed alerts would have failed no test. It now does so only before any other request.
RUN8's test is as strict: the message lists the same open alerts at the same place, and the manual gives both types the same meaning. U10's is stricter, but put keys back by hand; two new tests use etcd's own restore.
No test now shows that an upgrade neither ends nor repeats a page; [a run from `ebbdb235`](checking-the-fixes-to-data.md) did. The others are as strict.
The reader's own changes have had no second reader: that to the `Receiver`, and a cheaper password hash for the etcd of ETCD1's test, whose set-up timed out on a busy machine.

| what | change |
| --- | --- |
| `test_probe_ids::test_readers_are_told_of_such_a_restore_though_nobody_says_so` | it asked a `Lineage`, which reads no record, to judge a cursor. `test_unnoted_restore.py` now asks the API, for both feeds, with and without the folders, and with feeds that have grown back less, as far and further |
| `test_after_a_loss::…founded_anew…[all]` | it expects `ledger.recovered`, which lists the same open alerts. No node can know of a loss there, so `ledger.went_back` would be false at a first installation |
| the notifiers' `Receiver` | it accepts and sets aside the first message to a new webhook, so the tests begin after it. `test_webhooks.py` has one for that message, with receivers that fail on it |
| `test_stored_samples::test_a_webhook_gets_just_the_events…` | the same events, and then `ledger.recovered`: the sample is served by an etcd that is new to the api node |
| `test_own_etcd::test_an_own_etcds_old_revisions_do_not_stop_probing_for_good` | its key is now under `hopsight/`. With another's key it demanded [U11](bugs/U11.md) |
| `test_api`, `test_holes`, `test_moved_alerts`, `test_old_alerts`, `test_old_topologies` | they made cursors and lineages for generation 0, which an etcd of the operator's own now leaves at once. They use its present one, at the same positions |
| restores without an archive, in eight files | they pass `--after-probe 0` |
| `test_mixed_releases.py`; four tests of `test_distinct_pages.py`; "after a rollback" in `test_confirmed_topology.py` | gone with the code for nodes of 0.2.0. In `test_a_restarted_peer_is_given_the_first_labels…` one of the three pages is no longer posted as 0.2.0 did |

## With one list of faults for each alert

Not yet read by a second person. See [open-faults.md](open-faults.md).

| test | change |
| --- | --- |
| `test_two_faults::test_a_dead_links_alert_does_not_read_milder_for_a_second_fault` | it demanded that the whole switch's part gives the dead link's rate, which `test_the_whole_switchs_part_has_its_own_rate_beside_a_bad_uplink` forbids. Both passed only by their seeds. It now demands that rate of one of the parts |
| `test_beside_a_shut_link::test_a_fault_of_the_other_uplink_is_listed_with_its_true_rate`, LIFE2's expected failure | it read only the parts that name a ToR's last uplink, and so needed one. That link is no longer named, since its ToR would lose the same packets. It now demands that all four faults are told, and bounds the rate of every part but the shut link's |
| `test_alert_life::test_small_replies_give_no_all_clear_for_large_packets_on_links_that_are_named_from_their_tors` | it relied on its seed for which end proves each link first, though either may. It now holds the leaves back for 4 s of the fault, as the test of a black hole there does with a ToR. Its events and verdict are the same |
| `test_alert_life::test_a_warning_does_not_become_a_page_while_its_switch_is_in_maintenance` | it needed a congestion warning within 4 s, which nothing promises. That takes two proofs of at least 1.5 s each, and the second now comes at 4.0 s, as the maintenance begins. It passed at `ebbdb235`. One case now tells the warning at its first proof, and has the same events, seed and verdict. A second runs the product as it is, and demands the same of the page |
| hand-made trials in `tests/localizer` | they hold a list of faults, and read `trial.spell.seconds` for `trial.clean_s`. The assertions are the same |

## When details came to be measured

Not yet read by a second person. See [arms.md](arms.md).

| test | change |
| --- | --- |
| `test_several_links.told`, `test_two_faults.parts_named`, three tests of `test_alert_life`, one of `test_directions` | **looser:** they demanded that no update follows a page. They now pass over an update that changes only a direction, class or size (`added_details.py`) |
| `test_two_faults::test_a_dead_links_alert_does_not_read_milder_for_a_second_fault` | it demanded the link's rate in the whole switch's part, which is [CLI11](bugs/CLI11.md). Some part must now give it |
| `test_shown_details::test_only_damaged_probes_show_the_direction_of_corruption` | it probes for 4 s and not 2. Its first step demanded a direction from seven losses, which do not show the other way to be spared |
| `test_undercount.py`, now `test_rate.py`; six tests of `test_what_is_said`; four of `test_rise_to_critical`; one each of `test_shown_details`, `test_uncopied`, `test_links_beside` and `test_new_topology` | they read or set `Extent`, `Undercount` or `Recount`, which are gone. Each now sends probes, and reads the alert or the table. Losses that may be a host's are left out wholly, where half were kept |

## When `healthy` began to follow the promise's chance of a miss

Not yet read by a second person. [The journal](earned-healthy.md) has the reasons.

| what | change |
| --- | --- |
| `test_healthy::test_the_promised_loss_passes_a_test_no_more_often_than_the_odds_say` | it checked the arithmetic of 1 in 400. Its successor sends probes, and demands 1 in 10,000 |
| `test_healthy::test_a_link_that_by_chance_loses_half_...`, [ALR9](bugs/ALR9.md)'s expected failure | it demanded a bound that the probes cannot give. Its successor has the same case, and demands that the bound which the view states is true |
| `test_listing::test_nor_is_one_listed_whose_own_copies_...`, [N918](bugs/N918.md)'s expected failure | it demanded a choice between the same bytes. With the same scenario, it demands that the stray is listed just where its copies stop, and that the API says what that means |
| `test_rates::test_at_the_lean_pace_...` | 96% of the large probes are kept, where 75% were |
| `test_rates::test_at_the_pace_that_one_machine_has_room_for_...` | it demanded a pace of 40%, at which too few probes are sent. It now demands enough for the promise, in fewer than the 28 million a second that the drill was measured to send |
| `test_rates::test_a_busy_prober_sheds_its_small_probes_first_...` | it made a busy plan from a small one, which now has more large probes. It names the rates that it had |
| `test_unheard_losses` | it demanded that a sound ToR reads healthy in over half of the readings, which took readings with 7,400 to 8,300 probes. It now demands that the ToR reads healthy at times, and in no view is given another's unheard losses. That is weaker in the first respect, and stricter in the second |
| `test_changing_topology::test_a_pod_that_a_new_switch_pushes_...` | it demanded that the leaves above a ToR with heavy loss read healthy, which is [REA3](bugs/REA3.md). Just those two must now be `partial` |
| `test_top_ups::test_a_racks_first_boost_makes_up_for_its_lost_probe` | a first loss now costs 550 probes more than the others. The boost must cover the rest, and the ToR must pass at the lean pace |
| `test_plan::test_each_of_80_like_hosts_...` | a small fleet's racks get 1.5 times the needed rate of large probes |
| `checks/notices.py`, and tests that named `out_of_service` | the kind is `unreachable`. It is true of a switch that is off or whose last uplink is shut, and of a switch or link with no host below that passes no loopback. There it is also what is owed, in place of `link_shut` and `decap_limited` |

## Shortened for time

[shorter-tests.md](shorter-tests.md) lists each cut and each test that left `make test`, and [false-statements.md](false-statements.md) what the checkers were told. Neither has had a second reader.

## When size came to set only a budget

Not yet read by a second person. [The journal](one-set-of-rules.md) has the reasons.

| what | change |
| --- | --- |
| `test_listing::test_listed_probes_are_of_different_moments`, `test_rate::test_the_estimate_allows_for_the_last_probes_of_runs` and the test of late losses after it, `test_all_clear::test_one_stray_...` | each set a flag for a large fleet, which is gone. They assert the same without it |
| `test_like_for_like` | it passes a crowding of 0 and 1 where it passed a flag |
| `test_other_wirings::test_a_small_fabric_gets_a_large_fleets_budget_only_for_that_run` | it reads the crowding where it read the threshold |
| `test_shadows_everywhere::test_a_large_fleet_shadows_only_its_likeliest_suspects` | it is new. Its first form demanded shadows for suspects that had lost nothing, which a crowded fleet no longer sends |

## A partial second reading of the decider's changed tests

One reader, who wrote none of them, read the changes to the checkers, to `test_alert_life` and to `test_unheard_losses`. The other tests that are marked as unread above are still unread.

| what | verdict |
| --- | --- |
| `added_details.py` | looser, as stated. An update that changes a page, part, kind or severity still counts, and the checks for false statements judge the details |
| `test_unheard_losses` | looser: one healthy reading now passes. It should demand a share again |
| the warning in maintenance | as strict only with the product patched. A congestion warning that passed at `ebbdb235` now comes later, and no test bounds that |
| `checks/notices.py` | looser: `unreachable` is accepted for a last uplink that is shut, where `out_of_service` was false. That follows the kind's new meaning |
| `checks/coverage.py`, `matching.py`, `precision.py` | they pass over switches that have left the topology, and over times after a run was cut short. Both are things that the record could not say before |
| `checks/either.py` | stricter for mirrors, and it accepts the new cause `rack_off` |

## A repeated request in the tests of maintenance's end

Not yet read by a second person. `test_countdown`'s set-up demanded that `change_works` returns true, and failed once on a busy machine. That call may return false for its own repeated request,
and nothing else wrote to that store. The set-up now demands that just that maintenance is in force.

## Webhooks as one ordered queue for each switch, and one full disk

These follow [a change of design](webhook-queues.md): an event that fails is no longer set aside.
A second person read the changes to `test_awkward_receivers`, `test_refused_switch` and `test_lost_pages`. Each removed test needs overtaking, and the replacement is stricter for other switches.
The set is weaker for the failing event's own switch, as the design intends. One change was not listed: the harness no longer asserts that `history.*` comes once and only after the alert's end, so one test of an old record is all that covers it.
The same person read the audit's change for unconfirmed pages, below, and found it right.

| test | change |
| --- | --- |
| `test_crashing_receiver.py`, and ten tests in `test_awkward_receivers.py` | removed. Each demanded that a switch's later event overtakes one that fails, or tested what followed from that |
| `test_however_it_fails_on_one_event_it_gets_every_other`, `test_an_event_that_it_always_puts_off…`, `test_nor_do_many` | replaced by `test_an_event_that_it_fails_on_holds_back_its_own_switch_and_no_other`, over the same failures, with tighter times for other switches |
| `test_a_rejected_event_does_not_use_up_a_limit…`, `test_a_picky_receiver_is_not_called_failing…` | only their cases with 422 are left. 410 is no longer among the ways to fail, and has its own test |
| `test_a_receiver_that_knows_only_alerts…` | looser: the news was given up by second 90, and is now tried once in 10 s |
| `test_one_that_puts_off_everything…` | looser: it demands each switch's order, and no longer the ledger's. A new test demands the ledger's from a receiver that is busy now and then |
| `test_refused_switch.py`, the event in an archive that is away | its own switch's next event must now wait |
| `test_lost_pages.py` | waits for nine failed requests, where it waited for the event to be set aside |
| `test_leaving.py`, and six files in `notify/` | their stand-ins for the ledger and the tracker have the new names. Scenarios and verdicts are unchanged |

## IPv6

A second person read the differences in these files, and found them as strict.

| test | change |
| --- | --- |
| `test_check`'s `SLIPS` | it demanded that an IPv6 address be refused. The first slip is now a link-local address, which still is, on the same line |
| `test_headers`, `test_large_probes`, `test_direction`, `test_usual_copies`, `test_xdp` | they pass the layout, or addresses in their new form, to the same loops. No assertion changed |

## Tests that demanded that several fabrics be refused, or their links unprobed

A second person read those of `test_containerlab`, `test_gear`, `test_unprobed`, `downtime.py` and `detection.py`. They are as described. The new excuse applies only to a fabric whose own probers are all down.

| test | what changed |
| --- | --- |
| `test_containerlab`, a prober with no path to a plane | a prober on each plane is now valid. The same refusal is demanded of a prober that shares one plane and lacks the other |
| `test_gear`, a lab that is no Clos | one switch with a host is now a bare rail. The same refusal is demanded of a prober on the only rack, below a spine |
| `test_unprobed` and `test_host`, on `two-buildings.yaml` | scenarios and verdicts are unchanged. They now run on that topology as `c837807c` stored it, in which the links between the buildings are not probed |
| `test_port_numbers` | its link between spines is now probed, so it must keep its place too. The same is demanded as before of a ToR's peer link, which is still not probed. Not yet read by a second person |
| `checks/downtime.py`, `detection.py` | a fault's deadline starts afresh if all of its own fabric's probers were down, as it did if all probers were. `coverage.py` is stricter: such a fabric must not read healthy |
| `checks/notices.py`, `either.py` | a side link that passes nothing is owed `unreachable`, as one with no host behind it is. A bare rail that is off may be paged as dead or off, as a ToR under the top is |
| `test_notices`, a dead switch's losses that lack a copy | it sets the same share in a table that now has a row for each fabric |

## Causes that pages now list

Not yet read by a second person. The same person changed the product and these.

| change | why |
| --- | --- |
| `test_look_alikes`, `test_stops`, `test_sound_switches`, `test_cut_off_pod`, `test_same_packets` | they demanded a dead ToR's exact causes, or none. They now demand exactly those and its uplinks. One demands the queue's new words |
| `checks/either.py` | it accepts a listed cause at other switches only if just that happened: every listed link dead, every uplink shut below the top, or a twin's fault within 2 s of the switch falling silent. It accepts a listed queue for replies alone if that is always full, and any queue in a warning. All count as pages for sound gear |
| `checks/notices.py` | it accepts `host_port_silent` for a firewall under one ToR of a pair; `last_hop_loss` at a faulty ToR's partner; and `ambiguous_loss` at an unlisted faulty switch's twin. Each notice's words list that cause |
| `checks/precision.listed_links_true` | a part that says "this link, or the whole switch" is true of a fault of that whole switch, as `wrong_part` already had it. A strict record still refuses it |
| `answers/draw.py` | loss of only 1,490-byte packets on their way up is no longer due an alert: no probe is so large there, as the manual says. The draws are the same |
The audit's `a_critical_alert_reaches_the_pager` counted only pages from 2 s before an alert was seen in the feed. It now counts them from when the alert was decided, since [an unconfirmed page](without-the-ledger.md) comes before the feed has it.

## What an alert has named

Not yet read by a second person.

| test | change |
| --- | --- |
| `test_rate`, probes that were counted while the copies were lost | it demanded an interval that holds 3%, on a draw in which the bench drops 27 of 1,488 probes. The exact interval of that ends at 2.6%, and it passed because a fifth of the probes went uncounted. It now demands the bench's own counts, to within 5%, and fails on the old code |
| `test_links_beside`, losses whose link no copy shows | it called `Events.keeps_to_link`, which is gone. It now asks `weigh_in_place`, with the same two verdicts. Half of the losses lack their link, where all did: with none on the link there is nothing to weigh |
| `test_relapses`, a node that was paused | one more assertion, of the page's rate |

## A link between buildings that passes nothing

Not yet read by a second person. `test_nor_are_they_clear_if_both_links_are_shut` demanded that `between` be `clear` beside one such link, which may be dead. It now demands `unknown` there, and `clear` within a building.

## The same rules at every size

Not yet read by a second person. The same person changed the product and these.

| test | change |
| --- | --- |
| `test_fabric_files`, the only link that is mirrored | it demanded a page for "this link or its switch", where the whole switch is faulty. Its first proof now comes with enough losses to show the whole switch. That true page is accepted too, and one for the link alone still is not |
| `test_total_loss`, a leaf's loss beside a dead spine | it passes, so it is no longer expected to fail. A new test of four other seeds is N26's expected failure |
| `test_heavy_loss_still_missed`, outages on the way up | likewise for TRU20, with six other seeds |


## A spine that goes off as its twin begins to drop

Not yet read by a second person. `test_sound_gear` demanded a page with two causes for a sound spine whose twin dropped 40%. The counts now show that this is less than the spine's share, and nobody is paged.
That case now accepts the same page or none. A new case, at the true share of 50%, demands the page. The twin's black hole is not paged at 40%, as it was not before.

## A second reading of the localizer's changed tests since `c837807c`

By reading only, up to `27926047`, and `test_fabric_files` after it.

| test | verdict |
| --- | --- |
| `test_rate` | stricter: within 5% of the bench's counts, where it took a quarter of the rate |
| `test_links_beside` | looser: half of the losses lack their link, where all did. No test now has a wider fault none of whose losses shows a link |
| `test_fabric_files`, the only link that is mirrored | it also accepts a page for the faulty switch alone, which is true. So that case no longer shows that the link is listed |
| `test_notices`, and the tests of headers and copies | only how they reach the code |

## Listed probes from the instant in which a record ends

Not yet read by a second person. In `test_swept_seeds` an update after the scenario's end listed three damaged probes that were sent as the record stopped, so the wire had no row for them.
`alert_evidence` no longer counts such probes as wrong, if the alert's fault lasted to the end and the alert came after it. It still demands two that the wire bears out. This is looser: a wrong probe that was not sampled would pass there too.

## A second reading of the checkers and tests, up to `1950147c`

By someone who wrote none of them. What this reader then changed only adds demands, and has had no reading of its own.

| change | verdict | done about it |
| --- | --- | --- |
| `precision.listed_links_true` | looser: a sound link passes as a part if the part also lists its switch, and that has any fault on no link, even one chip's | the two tests that were written for this check use the old rule again, as `listed_links_all_faulty`, and pass. Other runs keep the looser one |
| `never_falsely_healthy`, a mirror that is off for one family | looser: `unobserved` was not demanded even if the fabric has no other family | it is demanded once every family is dark, with a test. While one is seen, only "not healthy" is demanded. A fabric from a file is taken to have both |
| `Record.is_hidden` | as strict without `family`. With it, it excuses only a fault of that same family | |
| `test_fabric_files`, the only link that is mirrored | looser: its seed now takes the branch with no causes | a new test demands both causes, for a fault of the link and of the switch. Of seeds 1 to 3 only the third gives such a page, and it uses that |
| `test_sound_gear`, a spine that goes off | looser at 40%, where nobody is paged for the twin's black hole in 7 s. The old demand holds only at 50% | neither switch may read healthy, at either rate |
| the webhooks' harness, `history.*` | looser: nothing demanded that it comes once, and after its alert's end | put back. The test of an old record says which events had been accepted |
| `test_rate`, copies that were lost | tighter on the counts. Its interval must hold the draw's own share, and no longer 3%, so it does not test the interval. The test of a gap that is over is new | |
| `checks/either.py` | looser, as described: more pages for sound gear pass. So does any warning that lists a queue which drops more than the quiet rate. A mirror that is off for one family counts as off | not changed |
| `checks/notices.py` | looser than described: `last_hop_loss` at the partner and `ambiguous_loss` at a twin pass for a fault of any kind or rate | not changed |
| `answers/draw.py` | looser: that fault is due no alert, since no probe meets it | not changed |
| `checks/load.py`, `injection.py` | `probe_load` checks nothing in a fabric with no NICs, and a fault of one family may go unmet, as one of one queue may. Older scenarios are judged as before | |
| the known failures of N26 and TRU20 | each moved to a new test of other seeds, and the old test must now pass. FLEET1 and FLEET2 are new tests | |
| `test_look_alikes`, `test_stops`, `test_sound_switches`, `test_cut_off_pod`, `test_same_packets`, `test_port_numbers`, `test_relapses` | as exact, by reading. A dead ToR's page lists one more cause | |

`test_nor_are_they_clear_if_both_links_are_shut` was not read.

## Tests that became expected failures, with no second reader

| test | change | as strict? |
| --- | --- | --- |
| `test_ecn`, a page that lists WRED | its run of 4 s is an expected failure ([TWIN1](bugs/TWIN1.md)); one of 11 s was added, and passes | no |
| `test_on_some_seeds`, a fault that spreads | its one false statement is filed ([EVID1](bugs/EVID1.md)); it was an expected failure for lateness at c837807c | no |
| `test_old_leads`, a leaf that copies no large probe | its stand-in returns a mapping, as the real method now does | yes |
| `test_proof`, what was bound for dead ToRs | it demanded that such losses count against the leaf's link, which paged a sound leaf. It still does where the ToR can get no page, and demands the opposite where it can | yes |
| every drill's `copies_taken_in` | an analyzer's count is dated by its own clock, and not by when the API showed it, a second later. A drill on veths had failed for 193,000 copies of its last second, which had all arrived | yes |
| `test_heavy_loss_still_missed`, outages on the way up | an expected failure again ([TRU20](bugs/TRU20.md)), as at c837807c | yes |

The tests of TWIN2, TWIN3, FLEET1's drill and GAP1 were marked as expected failures for a time. That was undone, since each had passed before: they fail the suite until their bugs are mended.

Two tests of `test_no_tunnels` asked that ToRs read `healthy` where no switch ends IP-in-IP. [That was wrong](no-tunnels.md#what-was-tried-and-dropped), and on the same runs they now ask that every switch reads `partial`.

## Imports of labels, queries, and outages of the ledger

| test | change | as strict? |
| --- | --- | --- |
| `test_repair_desk`, an import that is cut short | it also demands that no label was changed | stricter |
| `test_largest_requests` | it has usual values for the new route's fields | yes |
| `test_stored_plans` | it gives `Targets.of` the plan once, and not once for each probe. The assertion is the same | yes |
| `recorded_outcomes`, in the tests without the ledger | it compared IDs as floats, so a neighbour's outcome could stand for a missing one. It now compares them exactly | stricter |

A new test of `test_no_tunnels` asked that the first alert of each of six ToRs be `critical`. That passed by luck: a warning may come first, and on three trees of four one did. The same run must now page all six in time,
and `localizer/test_rack_loss.py` holds the rule that it was written for to four cases without a simulation.

## The tests that were removed since `c837807c`

By someone who wrote none of them. 21 names are gone. The old file of awkward receivers was run against today's code: 67 of its cases pass, and 78 fail.
All but three of those demand that an event overtakes a failing one of its own switch, that such a receiver is not called failing, or that 410 is an ordinary failure, which [the queues](webhook-queues.md) undo on purpose.
The manual of `ebbdb235` promised none of that: "An event that fails holds back only its own switch's". So each scenario was put back with today's rule for that one switch, and its old limits for the rest.

| removed | today |
| --- | --- |
| a limit of one request a second, by 429 or 503, beside a crashing event | **was not covered.** Back, with the old 75 and 90 s for another switch |
| a receiver that crashes on one event and on any repeat, or is too busy for repeats (2) | **was not covered.** Back: it is sent no repeat, and has the rest by the old 660 s |
| a first event, or one that had waited, that crashes the receiver (2) | the second is back, for other switches. The first is a case of `test_an_event_that_it_fails_on…` |
| a refused firing must not reopen, however long that takes; an end must not close the next alert (3) | **was covered only up to 350 s.** Back as one test, up to 90,000 s, which demands the ledger's order |
| a receiver that does not know `history.*` | **was not covered, and failed:** it got 49 requests in 100 s for the 11 allowed. Events that were set aside share one pace again, and the test is back with its limits, on a record of `ebbdb235` |
| many events that are always put off | **was not covered.** Back, with the old 60 s for 20 further switches |
| however it fails on one event, or puts it off (2) | replaced as listed above, with tighter times |
| a page behind its own switch's hopeless events | gone with overtaking |
| the four of `test_crashing_receiver.py` | three timed the setting aside, which is gone. That 500s set nothing aside is demanded by the tests of outages |
| an event that was overtaken as the receiver came back; IPv6 beside IPv4; what was bound for dead ToRs | renamed. The first two have the same assertions, and the third is listed above |
| a prober that has no path to a plane | its topology is now valid. The same refusal is demanded of one that shares a plane and lacks the other: as strict |

The other three failing cases are the two tests that became looser, and **they stay looser.** News of the ledger is retried for ever, since to give it up can leave a receiver with alerts that are over.
After a long spell of 503s only each switch's order is kept: to keep the ledger's, the oldest event would have to be tried before every other, which uses up a receiver's limit on its rate.

One case of `test_links_beside` called `beside.may_be_wider`, which is gone. It now reads `Findings.may_be_wider`, with the same scenario and verdicts.

## Allowances taken out again

The long tests were run with each allowance noting when it was used. Those that follow were then taken out, and the whole suite failed none of them.

| what | now |
| --- | --- |
| `listed_links_true`, a part that also lists its switch | as at c837807c |
| `alert_evidence`, probes from the instant in which a record ends | as at c837807c. The simulator records one more slice, which is where those probes were |
| `checks/either.py`, any queue in a warning | as at c837807c |
| `checks/notices.py`, `last_hop_loss` at a faulty ToR's partner | as at c837807c |
| `answers/draw.py`, full-size packets on the way up | due again, so `test_reassurance[2]` is [B-V2](bugs/B-V2.md)'s expected failure again, as at c837807c. Three minutes later `4fbd989d` put the excuse back by mistake, and 0.3.0 was released with it. It was removed again after that release |
| `test_sound_gear`, a spine that goes off | demands its page at both rates |
| `test_ecn[4]`, and the fault that spreads in `test_on_some_seeds` | no longer expected failures |

These stay, since tests use them and what they accept is true: a listed cause at other switches when just that happened, a queue with WRED, `host_port_silent` under one ToR of a pair, and `ambiguous_loss` at an unlisted switch's twin.
`load` and `injection` differ only for fabrics with no NICs and for faults of one family.

Someone who wrote none of them read each line that the tests lost since bd8357de. Two tests in `test_no_tunnels` demanded `healthy` of ToRs whose way up was untested, which was a wrong answer; they now demand `partial` of the same runs.
A new case of `test_rate` had a guessed bound on its interval, failed by it, and now bounds the estimate. A new simulation in `test_no_tunnels` demanded that six first alerts be critical, which held only by luck; it now demands six pages in time, and `test_rack_loss` has the exact cases.

## A bystander at the relay

`test_a_cut_holds_bytes_back_and_loses_none` looked for a bystander's line as soon as another connection's had come, and nothing orders the two. It failed once so, and fails when the callee is made 50 ms slow to take up a call.
It now waits a second for that line, and as long for its absence. Someone who did not write the change found it as strict. Neither version shows that a bystander gets through during the cut.

## From b18ac24d to 0.3.0

Every test and check was compared by its syntax tree, apart from docstrings and [new names](renamed-tests.md). No test that passed became an expected failure.

| what | why |
| --- | --- |
| six tests of comparing one payload in eight, and of the NIC's checksum flag, are gone | so is that code. A test in `test_whole_probers` demands that a hurried prober compare every payload |
| `test_a_node_can_tell_whether_a_peer_knows_a_column` is gone | so is the gate for analyzers of 0.2.0 |
| `alerts_acknowledged` wants no acknowledgement of an alert that ended while the stores had no quorum | it had passed only because the acknowledgement displaced the alert's end ([GAP2](bugs/GAP2.md)) |
| the audit's `most_switches_read_healthy` leaves out an outage of over 60 s | nothing may read healthy then, and only the new run `storeless` has one |
| the audit's check of a full ledger reads its statuses once | the condition is the same |
| the runbook's test looks for each word in the page that now explains it | the words are the same |

The three changed checks were each read by someone who did not write the change. One proposed change was refused: `no_fault_hidden` would have accepted [HID4](bugs/HID4.md)'s new, weaker statement.

## Changes that were silently undone before 0.3.0

A script compared the hunks of all 406 commits from `ebbdb235` to `ce5227de`, and listed each that exactly reverses one of the hour before. Of 31 such pairs outside the two indexes, the ones that touch a test or a checker, or that came within minutes, were read.
Most belong to their commit's subject. Two do not, and both came with `4fbd989d`, which had been made from an older copy of the tree. A reversal that was reworded or reformatted would not have been found.

| what came back | now |
| --- | --- |
| the excuse for full-size packets on the way up, in `answers/draw.py` | removed again, and the false `healthy` is [B-V2](bugs/B-V2.md)'s listed false statement |
| `test_sound_gear` accepted no page for a spine that goes off while its twin drops 40% | it demands the page at both rates, and passes |

## Since 0.3.0

| what | why |
| --- | --- |
| the drill `two-buildings` has eight hosts in its faulty rack, and not two | no design can page 0.1% in time in every run there ([FLEET1](bugs/FLEET1.md)). Its events, seed and limits are the same |
| a case of `test_ipv6_addresses` expected an IPv6 address to be dropped | that was the bug ([SET3](bugs/SET3.md)). `test_dropped_input` demands the refusal |

## The allowances gained from `ebbdb235` to `ce5227de`

By a reader who wrote none of them, by reading only. None was removed: any simulation may rely on one, and there was no time to run them all. So each excuse below still stands.

| allowance | verdict |
| --- | --- |
| `either`: a ToR all of whose links are dead or shut, and one at least dead | true, and in the manual's table. The same bytes are shown |
| `either`: `rack_off`, where the ToR drops before it copies | true, and the same bytes are shown. It is a page for sound gear, which P14 forbids, and the known issues say so |
| `either`: `switched_off` for a bare rail | true: its prober has no other way to send |
| `either`: `switched_off` for a switch whose uplinks are all shut | true, but **wider than the manual,** which has it for a ToR in two levels. It also passes a spine, and a fabric with `egress: all`, which tells the two apart |
| `either`: a switch that fell silent within 2 s of a fault at another that the page lists | **an excuse in its width.** The manual has it only without IP-in-IP, for a twin that drops the silent switch's share. Any fault of any kind or rate passes, on any fabric, and a mirror that stops counts as silence, against P14 |
| `either`: a queue like one with WRED | **partly an excuse.** It goes by the page's own evidence, so a page that happens to list only replies passes though the queue drops loopbacks too. No test shows the same bytes, and P18 says that congestion is never critical |
| `either`: `hosts_and_mirror` needs a ToR that answers no probe; one family's loss is not total | stricter |
| `notices`: `blind` when every top switch or prober takes everything; `unreachable` for what has no host below it or has lost its last uplink; `slow_replies` behind a storm | true, and as the runbook words them |
| `notices`: `blind` and `prober_loss` for a prober that is cut from the fabric | `prober_loss` is true. `blind` passes while another prober still works, as it already did for any failed node: **an excuse** |
| `notices`: `host_port_silent` for a rack's firewall | true of a server with a port elsewhere. One such server makes it pass for the whole rack |
| `notices`: `ambiguous_loss` at the twins of an unlisted switch with a fault | true of loss, but **too wide:** the switch need only have been unlisted in some reading of the run, not in that one |
| `notices`: `unreachable` is owed in place of `out_of_service`, and of `link_shut` or `decap_limited` where no host is below | as strict: one notice is still owed, and no probe can tell those causes apart |
| `added_details.py` | it hides no false statement, since the checks still see every event. But it also drops an update that takes a detail back, so the four files that use it **cannot see details that come and go.** `no_update_storms` bounds those only in runs that get every check |
| `coverage`, `matching`: a switch that is not in the topology need not be shown, and its alert may end | true. Only the simulator sets `unlisted` |
| `coverage`: a mirror that stops for one family leaves its switch observed | true, and the switch still may not read healthy |
| `downtime.at`: a deadline starts afresh while one fabric's own probers are all down | true, since nothing probes it, and its switches may not read healthy then. It is **wider than P5,** which says that one failed node excuses no deadline |
| `precision`: no fault is judged whose 10 s end after the run was cut | true, but a test that is cut short checks no part or rate |
| `precision`: a class may name a family; `pauses`: other ports may be listed beside a host's storm, and either leg of a bond | true. For a host's storm nothing bounds the other ports |
| `load`, `injection`, `reach`: fabrics with no NIC, one family, links within a level | true. `probe_load` checks nothing without NICs |
| `ordering.alerts_acknowledged`: an alert that came and went without a quorum | true by P116. Its 3 s were fitted to one run |
| the audit: a page may precede the feed; outages of over 60 s are left out of the healthy share | true by P115 and P26 |
| the audit's table lists only promises that a check stands for | it **no longer shows** the others as `not checked`, unless their check was skipped |
| `answers/draw.py`: full-size packets on the way up | an excuse, since removed |

One older gap showed too. `overdue_never_healthy` is content if either end of a faulty link is not healthy, so it misses a leaf that reads healthy above an alerted ToR ([REA3](bugs/REA3.md)).

## Expected failures that were put back

ALR9, REA3, CLI13, N115, REG4, CORE3, LIFE4, LOUD11, REG2, N532, N966, TRU21 and W2 each have one again, and their files give the seeds. All thirteen still show. [FULL1](bugs/FULL1.md) has none.
The simulations are in `test_still_wrong.py`. Each stops at the first of many seeds that fails, so a change of the draws does not turn it green.

## The changes since `ce5227de`

By a reader who wrote none of them, by reading only. No checker in `checks/` or `audit/` changed, and no test that passed became an expected failure.

| what | verdict |
| --- | --- |
| the drill `two-buildings` | **rightly replaced, but not as strict.** See below |
| `test_fired_again` | rightly replaced: it demanded the false all-clear of [PAGE21](bugs/PAGE21.md). The same assertions now follow real ends |
| `test_servers_ports`, a server that has moved | as strict: an empty rack's drain is no longer `safe` to begin with, so another server shows the same change of both verdicts |
| `test_ipv6_addresses` | rightly dropped: that input is now refused, and a test demands it |
| `test_careless_files` | stricter: the old input is now refused for another field, and each of the two refusals has a case |
| `test_power`, `test_sound_gear`, `test_repair_desk`, `answers/draw.py` | stricter |
| `answers/truth.py` | stricter: a dead switch counts as dropping, and links between buildings count. It skips only racks that no cable joins |
| `test_members`; the lab's exporter, which now counts packets | as strict: the old cases keep their verdicts, with samples that are dated |
| `sim/ledger.py` calls the real ledger's rule for barring an event | the same rule, term by term |
| `make_sample.py` keeps only alert events of its webhook | as strict for the older samples, which are never made again |
| `test_changing_topology`, a pod that is pushed into another cell | stricter for the alert and for every sound switch but two, in six readings and not one. **Looser** for the two leaves, which need be `partial` only in some reading. That they come and go is [REA3](bugs/REA3.md)'s false `healthy`, if they are faulty; here they are sound |
| `test_moved_alerts`, `test_platforms` | stricter |
| `test_leaving`, `test_between`, the simulated ledger's applied topology | only how they reach the code |
| `test_standing_in`, `test_restarted_peer`, `test_kept_pages`, `test_owed`, `test_clocks`, `test_out_of_view_after_a_restore`, two `conftest`s, the lab's desks and director, and imports | only how they reach the code |

**`two-buildings`.** [FLEET1](bugs/FLEET1.md)'s arithmetic is right. With 36,000 probes, 20 losses come from 0.02% with a chance of 6.5e-5 and 21 with 2.2e-5, against e^-10 = 4.5e-5. Loss of 0.1% takes fewer than 21 once in 371.
With all 40,000 probes of the 10 s it is still once in 1,360. To miss only once in 10,000, a page must come at 16 losses, and 0.02% would then page once in 320. So at that cap no design passes the old drill in every run.

But that explains one failure in 371, and the drill failed about one run in 14. The rest is the product's, as are the late pages at four NICs. The new drill is easier, and no drill now times a fault in a rack of two NICs.
Two simulations keep the old demand, and FLEET1 must stay open while such a rack reads `healthy`. The one for two hosts passes by luck: at 3% of pages late, new draws fail one of its twelve seeds about three times in ten.
A fault of 0.3% in a rack of two NICs would put that case back on real processes, with room to spare.
The drill now has that fault.

In `test_two_clusters`, the stranger that marks a ledger first is now an api node and not a prober. That is as strict: since [LEDG21](bugs/LEDG21.md) a prober marks nothing, so the old form would check nothing.

**The third fault of `two-buildings`** (`239dd50e`) was read by someone who did not write it. It is stricter than the drill before it: the seed, the limits and the other events are the same, `a-tor1` does have two NICs, and the test demands all three faults.
Only `a-tor1` need no longer read healthy while it loses. But it is **not as strict as the drill of `ce5227de`,** which timed 0.1% in such a rack, where this times 0.3%. No drill shows the late pages of [FLEET1](bugs/FLEET1.md), so that bug must stay open.

## The allowances that were too wide

They were narrowed by someone who wrote none of them. Each new limit but the last has a case in `tests/lab/checks/`. No test's simulation needed the wider form.

| allowance | now |
| --- | --- |
| `switched_off` for shut uplinks | only for a ToR. For it and for a switch that is off, only if the top switches make no copy of what they send down |
| a switch that fell silent as another began to lose | only if it was switched off, the other is its twin, and either that one died or no loopback reaches the switch. A mirror that stops is no silence |
| a queue like one with WRED | only if the wire shows that it dropped nothing but the hosts' replies |
| `blind` for a prober that is cut off or down | only if that leaves a fabric with no prober. Any other failed node still excuses it |
| `ambiguous_loss` at the twins of an unlisted switch | only while the readings lack that switch, and for the usual time afterwards |
| `added_details.py` | it passes over only an update that adds a detail. One that takes a detail back, or changes it, counts |

Two stay as they were. `downtime.at` is true, since nothing probes a fabric whose only prober is down; it is P5's wording that is too wide. `host_port_silent` cannot be held to one server, since a record has only a notice's kind and switch.

## Tests that changed with the last fixes of paging and drains

A second reader, who wrote none of them, found each as strict.

| what | why |
| --- | --- |
| `test_monitoring` waits for every store's fsync time | it raced with the third store's start ([MON9](bugs/MON9.md)). Its assertions are the same |
| `test_power`, a switch that comes back while the ledger is away | it gave the hold no evidence, and so demanded the opposite of the test before it. It now passes a localizer's view through the stand-in, and also demands the page for a dead switch ([PAGE25](bugs/PAGE25.md)) |
| `test_unknown_parts`, an empty rack that is off | it demanded [SAFE12](bugs/SAFE12.md)'s false `safe`. It now forbids that, and demands `safe` where gNMI shows the rack to be off |
| `test_either`, a twin that begins to lose | the excused case now lacks IP-in-IP, and the old one must not be excused |

## Tests that changed with the work on speed

A second reader, who wrote none of them, read each diff.

| what | why | as strict? |
| --- | --- | --- |
| `test_large_probes`, a late slice | a lone late slice must now take 9 to 10 ms, and not 4 to 5 ([PACE3](bugs/PACE3.md)) | yes. The old bound moved to the test of a slice whose next is waiting |
| `test_empty_racks` | it uses a real report in place of a stand-in | yes |
| `test_bounded_work`, `test_scarce_probes`, `test_fit`, `test_uncopied` | the functions that they call take other arguments ([a-cheaper-pass.md](a-cheaper-pass.md)) | no assertion or limit changed |
| `test_unmet_faults`, a shut link | it failed once the leaf, and not the ToR, named the link. A fault that only the ToR can name was added beside it | **no: two tests that passed are now expected failures** ([SHUT9](bugs/SHUT9.md)) |

That reader also read the narrowed allowances in `checks/either.py` and `checks/notices.py`, and found them narrower but for one case: the excuse for a queue like one with WRED also holds if the record samples none of that queue's drops.
