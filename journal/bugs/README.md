# Bugs

One file for each: how it showed, its cause, its fix and its test. Tests are named in full there; here their files are given, under `tests/`.
An open bug's test is in `tests/known_failures/`, and is expected to fail. The letters only tell apart the searches that found them.

## Open, or partly fixed (119)

| ID | bug | kind | test |
| --- | --- | --- | --- |
| [ALR7](ALR7.md) | With a dead member in each of a ToR's bundles, the second is missed (partly fixed) | late or missed | `lab/sim/test_bundles.py`, `lab/sim/test_sound_gear.py` |
| [ALR9](ALR9.md) | Behind policed mirrors, quiet loss on one link or chip can read healthy once it is overdue (partly fixed) | late or missed | `localizer/test_healthy.py`, `lab/sim/test_production_seeds.py` |
| [ALR11](ALR11.md) | A bundle's faulty member can be missed, or told only as its switch (partly fixed) | late or missed | `lab/sim/test_open_details.py` |
| [B-V2](B-V2.md) | A spine that loses only the largest packets on their way up is barely probed, and reads healthy (partly fixed) | late or missed | `prober/test_rates.py` |
| [BUN1](BUN1.md) | A bad member of a bundle was warned of as the whole sound spine at its far end | wrong answer | none yet |
| [CELL1](CELL1.md) | Under policed mirrors, several cells miss faults that one cell finds (partly fixed) | late or missed | `localizer/test_crowding.py`, `lab/sim/test_quiet_loss_still_missed.py` |
| [CELL5](CELL5.md) | Most of the probes that a right alert lists can be a neighbour's (partly fixed) | other | `localizer/test_listing.py`, `lab/drill/test_end_of_record.py` |
| [CELL7](CELL7.md) | While machines keep failing at full size, a few quiet faults are paged late (partly fixed) | late or missed | none yet |
| [CHG4](CHG4.md) | A change of the probers' links or of the number of cells restarts the nodes (partly fixed) | late or missed | `cluster/test_translation.py` |
| [CLEAR1](CLEAR1.md) | A bad link loses its alert when the switch that names it begins to lose a little (partly fixed) | wrong answer | `lab/sim/test_open_faults.py` |
| [CLI13](CLI13.md) | A loud fault on a ToR's uplink hides loss on the whole ToR (partly fixed) | late or missed | `lab/sim/test_still_wrong.py`, `lab/sim/test_two_faults.py` |
| [CORE1](CORE1.md) | A ToR that dies during a restart, just after all switches stopped ending IP-in-IP, is not paged | late or missed | `lab/sim/test_stops.py` |
| [CORE3](CORE3.md) | A ToR without egress copies that drops nearly everything is not paged (partly fixed) | late or missed | `lab/sim/test_still_wrong.py`, `lab/sim/test_nearly_dead.py`, `lab/sim/test_stopped_tors.py` |
| [DET3](DET3.md) | A ToR's heavy loss towards silent hosts is a faint warning, or none (partly fixed) | late or missed | `lab/sim/test_open_details.py` |
| [FAB4](FAB4.md) | Below a switch that corrupts everything, a second corrupting switch is not paged (partly fixed) | late or missed | `lab/sim/test_retests.py` |
| [FAB10](FAB10.md) | Loss of only full-size packets is paged late, or not on bundles (partly fixed) | late or missed | `lab/sim/test_full_size_packets.py` |
| [FEED1](FEED1.md) | Api nodes that fall behind many readers of a large fleet do not catch up (partly fixed) | late or missed | `api/test_readers_behind.py`, `api/test_turns.py` |
| [FLEET1](FLEET1.md) | Quiet loss towards a rack of one or two NICs is paged late (partly fixed) | late or missed | `lab/sim/test_fabrics.py`, `prober/test_whole_probers.py` |
| [FLEET2](FLEET2.md) | A bare rail that drops before it copies is not always told from its prober (partly fixed) | late or missed | `lab/sim/test_fabrics.py` |
| [FLEET3](FLEET3.md) | With no hosts, sound switches read partial for a second or two as a fault begins | other | `lab/drill/test_drills.py` |
| [FRZ1](FRZ1.md) | A prober that is frozen as it sends can send one burst during a pause | other | `prober/test_large_probes.py` |
| [FULL1](FULL1.md) | At full size a few faults are paged late, one read healthy, and more switches read partial (partly fixed) | late or missed | `localizer/test_top_ups.py`, `localizer/test_healthy.py` |
| [GAP7](GAP7.md) | After a long outage of the stores, its outcomes take over 10 s to arrive | late or missed | none yet |
| [PFC2](PFC2.md) | As a storm of pause frames ends, ports that only passed it on are named for some seconds (partly fixed) | wrong answer | `repair/test_pauses.py` |
| [HID4](HID4.md) | An alert for one link leaves out a second fault of its switch (partly fixed) | wrong answer | `lab/sim/test_beneath_an_alert.py` |
| [HOUR3](HOUR3.md) | Loss of 0.01% does not always get its warning in a minute (partly fixed) | late or missed | `localizer/test_slow_count.py`, `lab/sim/test_slow_count.py` |
| [HOUR4](HOUR4.md) | An api node's memory was still growing after an hour (partly fixed) | other | `api/repair/test_wirings.py` |
| [I20](I20.md) | The only top switch is not told from the only prober | late or missed | `lab/sim/test_sound_switches.py` |
| [K9](K9.md) | A black hole that takes its switch's copies, and outages with no host below, get no page | late or missed | `lab/sim/test_unpaged_look_alikes.py` |
| [K10](K10.md) | In both large audits, one reading was blind just as an api node failed | other | none yet |
| [K11](K11.md) | In the large audits, three due notices and one alert never came | late or missed | none yet |
| [K12](K12.md) | In the large audits, one fault in ten was alerted late, and too few switches read healthy | late or missed | none yet |
| [K15](K15.md) | While a border eats all that comes from the probers, most lost probes are undecided | other | `lab/sim/test_old_leads.py` |
| [L13](L13.md) | Quiet loss is missed beside a prober that loses probes (partly fixed) | late or missed | `lab/sim/test_stutters.py`, `lab/sim/test_lossy_prober.py` |
| [L15](L15.md) | Faults in policed pods, and behind policed mirrors, are alerted late or never (partly fixed) | late or missed | `lab/sim/test_policed_fabrics.py` |
| [L16](L16.md) | Too few sound switches read healthy (partly fixed) | other | `lab/sim/test_policed_fabrics.py`, `localizer/test_healthy.py` |
| [L17](L17.md) | `last_hop_loss` notices are missed in a large fleet (partly fixed) | late or missed | `localizer/test_notices.py` |
| [LAB1](LAB1.md) | `tenth` fails on veths, where the lab drops probes that it then has no record of (partly fixed) | other | none yet |
| [LIFE4](LIFE4.md) | A ToR's congestion hides 1% loss on its uplink | late or missed | `lab/sim/test_still_wrong.py`, `lab/sim/test_heavy_loss_still_missed.py` |
| [LOUD8](LOUD8.md) | A dead spine is not paged where packets are sprayed, or large probes leave no copies (partly fixed) | late or missed | `lab/sim/test_heavy_loss.py` |
| [LOUD10](LOUD10.md) | Outages on a ToR's way to its hosts are not paged while those drop half | late or missed | `lab/sim/test_heavy_loss_still_missed.py` |
| [LOUD11](LOUD11.md) | Loss on the way to hosts that never answer is not paged where copies are interleaved | late or missed | `lab/sim/test_still_wrong.py`, `lab/sim/test_heavy_loss_still_missed.py` |
| [LOUD12](LOUD12.md) | Long outages are not paged at a ToR without IP-in-IP that copies before it drops | late or missed | `lab/sim/test_heavy_loss_still_missed.py` |
| [LOUD16](LOUD16.md) | A chip that drops all but the smallest packets on two links is not paged (partly fixed) | late or missed | `lab/sim/test_heavy_loss_on_links.py`, `lab/sim/test_on_some_seeds.py` |
| [MIL1](MIL1.md) | At a million NICs, half of the sound switches read partial (partly fixed) | other | `lab/sim/test_above_the_pods.py`, `lab/sim/test_late_capture.py` |
| [MIL2](MIL2.md) | At a million NICs, a reader of the outcomes falls behind (partly fixed) | late or missed | `ledger/test_ledger.py` |
| [N4](N4.md) | A fault is given too mild an alert, or reads healthy, on new seeds (partly fixed) | other | `lab/sim/test_claims.py` |
| [N5](N5.md) | One due fault in ten never gets its alert on a simulated working day (partly fixed) | late or missed | `lab/sim/test_working_day.py`, `lab/sim/test_quiet_loss_still_missed.py` |
| [N26](N26.md) | A leaf's quiet loss on its way up is not alerted beside a dead spine (partly fixed) | late or missed | `lab/sim/test_total_loss.py` |
| [N110](N110.md) | Below leaves that end no IP-in-IP, large packets are not tested on their way up | late or missed | `lab/sim/test_look_alikes.py` |
| [N115](N115.md) | A ToR that no loopback visits is paged if its mirror stops just as its whole rack falls silent (partly fixed) | other | `lab/sim/test_still_wrong.py`, `lab/sim/test_sound_gear.py`, `lab/sim/test_look_alikes.py` |
| [N116](N116.md) | Outages are not alerted at a switch whose deep queues are full too | late or missed | `lab/sim/test_look_alikes.py` |
| [N121](N121.md) | With ERSPAN I, quiet loss on the way to stalled hosts is never alerted | late or missed | `lab/sim/test_stalled_hosts.py` |
| [N123](N123.md) | A quiet fault beside a faulty leaf is alerted late, or put on one link (partly fixed) | other | `lab/sim/test_hidden_faults.py`, `lab/sim/test_side_by_side.py`, `lab/sim/test_claims.py`, `lab/sim/test_on_some_seeds.py` |
| [N124](N124.md) | Sound switches read partial beside a dead spine, or among many faults | late or missed | `lab/sim/test_simulation.py` |
| [N228](N228.md) | Sprayed replies that a ToR loses are not pinned on it | late or missed | `lab/sim/test_working_day.py` |
| [N429](N429.md) | A ToR without a mirror that drops all replies on one uplink gets no notice | late or missed | `lab/sim/test_side_by_side.py` |
| [N464](N464.md) | A policer of IP-in-IP is taken to allow a third of what it does | late or missed | `localizer/test_policed_mirrors.py` |
| [N480](N480.md) | Without IP-in-IP, a dead spine, or a dead link above the leaves, is not alerted (partly fixed) | late or missed | `lab/sim/test_no_ip_in_ip.py`, `lab/sim/test_heavy_loss_still_missed.py` |
| [N516](N516.md) | Without root, an analyzer's UDP capture overflows in a burst or a pause (partly fixed) | late or missed | `wire/test_spool.py` |
| [N517](N517.md) | While just two analyzers are cut off from each other, sound switches read `partial` | other | `lab/sim/test_stutters.py` |
| [N527](N527.md) | Beside a lossy prober, a top switch's page is not narrowed from a link to the switch (partly fixed) | other | `lab/sim/test_side_by_side.py` |
| [N528](N528.md) | Black holes for replies at all ToRs of a pod are not all alerted (partly fixed) | late or missed | `lab/sim/test_side_by_side.py`, `lab/sim/test_heavy_loss_still_missed.py` |
| [N532](N532.md) | A black hole at a leaf without IP-in-IP pages the sound ToR below it, or nothing (partly fixed) | late or missed | `lab/sim/test_still_wrong.py`, `lab/sim/test_unplaced_loss.py` |
| [N541](N541.md) | Above ToRs without IP-in-IP, a mended leaf's alert stays open while its twin eats replies (partly fixed) | other | `lab/sim/test_unplaced_loss.py` |
| [N645](N645.md) | At a slow Alertmanager, `HopsightBlind` is late | late or missed | `notify/test_slow_peer.py` |
| [N673](N673.md) | When both leaves of a pod lose on their way down, there is no alert, and at equal rates no notice (partly fixed) | late or missed | `lab/sim/test_twin_leaves.py`, `lab/sim/test_heavy_loss_still_missed.py` |
| [N890](N890.md) | Lossy switches read healthy while a prober's kernel refuses some sends (partly fixed) | late or missed | `lab/sim/test_own_drops.py`, `wire/test_interfaces.py` |
| [N915](N915.md) | After a loss of writes, Alertmanager keeps a lost alert for 30 s though its fault has ended (partly fixed) | other | `notify/test_kept_pages.py`, `notify/test_present_state.py` |
| [N916](N916.md) | When the stores' leader is paused, hopsight can be blind for about a second | other | `lab/sim/test_blindness.py` |
| [N966](N966.md) | A mended fault's alert can stay open for over 60 s (partly fixed) | late or missed | `lab/sim/test_still_wrong.py`, `localizer/test_all_clear.py`, `localizer/test_spells.py` |
| [N970](N970.md) | Where no switch ends IP-in-IP, most get no `decap_limited` notice (partly fixed) | late or missed | `lab/sim/test_total_loss.py` |
| [O5](O5.md) | One stuttering node makes alerts late (partly fixed) | late or missed | `lab/sim/test_stutters.py` |
| [OUT18](OUT18.md) | A store that returns without its disk cannot copy from the only other one that is up | late or missed | `ledger/store/test_early_second_failure.py` |
| [OFF1](OFF1.md) | A ToR whose hosts were all off was paged while its prober was dead (partly fixed) | wrong answer | `lab/sim/test_rack_off_in_a_failover.py` |
| [OUT20](OUT20.md) | For 12 s after a leaf is added, loss at its ToRs reads too low (partly fixed) | late or missed | `lab/sim/test_changing_topology.py` |
| [OUT21](OUT21.md) | While nodes fail in a large fabric, a few notices are still false | wrong answer | none yet |
| [OUT22](OUT22.md) | At three probes a second for each NIC, 5% loss at a leaf can take over 10 s | late or missed | `lab/sim/test_heavy_loss_still_missed.py` |
| [OUT24](OUT24.md) | Without IP-in-IP, a leaf's black hole for replies pages the sound ToRs below it (partly fixed) | other | `lab/sim/test_cut_seeds.py`, `lab/sim/test_on_some_seeds.py` |
| [OUT25](OUT25.md) | While the localizers are short of CPU, an alert can miss that its fault has grown | wrong answer | none yet |
| [OUT26](OUT26.md) | Just after every node has restarted, a ToR's policer of IP-in-IP can get a warning for loss | wrong answer | none yet |
| [REA3](REA3.md) | While a ToR has an alert, its leaf's east-west loss from that ToR is unseen (partly fixed) | late or missed | `lab/sim/test_still_wrong.py`, `lab/sim/test_side_by_side.py` |
| [REG2](REG2.md) | Quiet loss of replies that come seconds late can go unpaged (partly fixed) | late or missed | `lab/sim/test_still_wrong.py`, `lab/sim/test_stalled_hosts.py` |
| [REG4](REG4.md) | Wrong answers among many faults, in sweeps of unused seeds (partly fixed) | wrong answer | `localizer/test_rate.py`, `lab/sim/test_old_leads.py`, `lab/sim/test_swept_seeds.py` |
| [SIX1](SIX1.md) | Among many faults, a shut link was paged, and a spine's chip was warned of for its leaf's loss (partly fixed) | wrong answer | `lab/sim/test_weaker_statements.py` |
| [SIX3](SIX3.md) | With IPv6, some faults are paged late or not at all, and some gaps have no notice | late or missed | none yet |
| [SIZE2](SIZE2.md) | Very short outages were once said to take mainly large packets | wrong answer | none yet |
| [STOP4](STOP4.md) | A query, or the check of a topology, can take over 5 s and 200 MB | other | `api/test_sql.py` |
| [THIN1](THIN1.md) | A prober that is a little short of CPU leaves too many of its ToRs `partial` | other | none yet |
| [TRU2](TRU2.md) | A busy host is called silent when its prober fails between two of its stalls (partly fixed) | wrong answer | `lab/sim/test_busy_hosts_at_a_failover.py` |
| [TRU18](TRU18.md) | Alertmanager does not always get the present state at once | late or missed | `notify/test_present_state.py` |
| [TRU19](TRU19.md) | A link's alert can stay held back after its maintenance has ended | late or missed | `notify/test_present_state.py` |
| [TRU20](TRU20.md) | Outages on the way up are not paged at a ToR that polices IP-in-IP | late or missed | `lab/sim/test_heavy_loss_still_missed.py` |
| [TRU21](TRU21.md) | After a page for a link or its switch, new loss on the whole switch does not page (partly fixed) | late or missed | `lab/sim/test_still_wrong.py`, `lab/sim/test_on_some_seeds.py` |
| [UPG1](UPG1.md) | As an analyzer was stopped, a link's alert paged again for its whole switch | wrong answer | none yet |
| [VAR1](VAR1.md) | What varying the earlier fixes found (partly fixed) | wrong answer | `lab/sim/test_weaker_statements.py`, `localizer/test_growth.py` |
| [WIRE2](WIRE2.md) | The death of a switch that is one prober's only way in is not paged (partly fixed) | late or missed | `lab/sim/test_fabric_files.py`, `lab/sim/test_same_packets.py` |
| [WIRE5](WIRE5.md) | At a pair of ToRs, loss of whole flows with their copies is paged only if it takes loopbacks too | late or missed | `lab/sim/test_bonds.py` |
| [WIRE7](WIRE7.md) | Loss on only the ports of hosts above the racks gets a notice and no page | late or missed | `lab/sim/test_fabric_files.py` |
| [WIRE8](WIRE8.md) | While a racked prober is down, its pod is not watched | late or missed | `lab/sim/test_searched_seeds.py` |
| [X12](X12.md) | Too few sound switches read healthy on a working day, and at full size | other | none yet |
| [X13](X13.md) | At full size on one machine, alerts are late and the probers shed most of their plan (partly fixed) | late or missed | `prober/test_pacing.py`, `localizer/test_crowding.py`, `lab/network/test_processes.py`, `prober/test_rates.py` |
| [ADMIT14](ADMIT14.md) | An api node that restarts in an outage stops all probing until the quorum is back (partly fixed) | late or missed | `notify/test_after_an_outage.py`, `api/test_restart_in_an_outage.py` |
| [CITED1](CITED1.md) | A probe that an alert lists can read `insufficient_evidence`, and a test of the console then fails (partly fixed) | other | `analyzer/test_verdict.py`, `api/web/test_night_shift.py` |
| [DECI15](DECI15.md) | A pause on a link between buildings is not named (partly fixed) | late or missed | `lab/sim/test_fabrics.py`, `repair/test_fabrics.py` |
| [LEAF2](LEAF2.md) | Two sound leaves were paged once, beside a dead ToR and a lossy one | wrong answer | none yet |
| [LEDG2](LEDG2.md) | Two clusters that list the same etcd become one ledger (partly fixed) | false statement | `api/test_two_clusters.py` |
| [LEDG9](LEDG9.md) | A cluster that is restored from another's backup owns that one's archive files (partly fixed) | lost data | `ledger/archive/test_shared_archive.py` |
| [MANY1](MANY1.md) | Of a thousand switches that fail at once, four in ten are never paged (partly fixed) | late or missed | `localizer/test_many_faults.py`, `lab/sim/test_many_at_once.py` |
| [MANY2](MANY2.md) | Among many faults, an owner's long pass is taken for a stall (partly fixed) | late or missed | `localizer/cells/test_long_passes.py` |
| [MANY3](MANY3.md) | Among a thousand faults, a sound switch is alerted, and an all-clear is false (partly fixed) | wrong answer | `localizer/test_many_faults.py` |
| [MOVE1](MOVE1.md) | Adding one rack leaves another, unchanged pod unwatched for 12 to 24 s (partly fixed) | late or missed | `lab/sim/test_moved_pods.py` |
| [PAGE25](PAGE25.md) | A switch that comes back sound while the ledger is away is paged (partly fixed) | wrong answer | `repair/gnmi/test_power.py` |
| [RATE5](RATE5.md) | An alert for quiet loss that takes the copies too gives a fifth of its rate (partly fixed) | wrong answer | `localizer/test_rate.py` |
| [REST5](REST5.md) | A flipped bit in etcd's own count or revision of a key is believed (partly fixed) | false statement | `ledger/test_damaged_answers.py` |
| [SAFE26](SAFE26.md) | A link with no host below it that drops all IPv6 downwards gets no page and no notice | late or missed | `lab/sim/test_fabrics.py` |
| [SAFE30](SAFE30.md) | An empty rack's ToR that is off stops every drain above it from being `safe`, even in maintenance (partly fixed) | late or missed | `repair/test_unknown_parts.py` |
| [SHUT9](SHUT9.md) | A ToR's alert resolves while its faulty link, which is named from the leaf, is shut | wrong answer | `lab/sim/test_unmet_faults.py` |
| [W2](W2.md) | Congestion pages as loss if a full queue drops most of what meets it (partly fixed) | wrong answer | `lab/sim/test_still_wrong.py`, `lab/sim/test_full_queues.py`, `localizer/test_deep_queue.py`, `lab/sim/test_sound_gear.py` |

## Fixed (1062)

| ID | bug | kind | test |
| --- | --- | --- | --- |
| [ADMIT1](ADMIT1.md) | Maintenance that is asked for in an outage erases the alert that was paged | lost data | `notify/test_after_an_outage.py`, `api/test_admission_without_the_ledger.py` |
| [ADMIT2](ADMIT2.md) | Without a quorum, a link is paged from both ends | wrong answer | `api/test_admission_without_the_ledger.py` |
| [ADMIT3](ADMIT3.md) | A switch whose maintenance was confirmed just before an outage is paged | wrong answer | `notify/test_after_an_outage.py`, `api/test_admission_without_the_ledger.py` |
| [ADMIT4](ADMIT4.md) | An api node that lagged pages a link in maintenance | wrong answer | `api/test_admission_without_the_ledger.py` |
| [ADMIT5](ADMIT5.md) | A refused alert comes back with an api node, and pages a sound switch | wrong answer | `api/test_admission_without_the_ledger.py` |
| [ADMIT6](ADMIT6.md) | A first api node that lagged blocks a switch's pages for the whole outage | late or missed | `api/test_admission_without_the_ledger.py` |
| [ADMIT7](ADMIT7.md) | Maintenance that expires in an outage still holds | late or missed | `api/test_admission_without_the_ledger.py` |
| [ADMIT8](ADMIT8.md) | The timeline lacks an alert of an outage | lost data | `repair/test_clocks.py` |
| [ADMIT9](ADMIT9.md) | An unread event, an acknowledgement or a relapse pushes an outage's events out of the ledger | lost data | `api/test_admission_without_the_ledger.py`, `repair/test_relapses.py` |
| [ADMIT10](ADMIT10.md) | A prober that cannot borrow keeps its racks | late or missed | `prober/test_supply.py` |
| [ADMIT11](ADMIT11.md) | A quorum that comes and goes uses up the probe IDs of a long outage | late or missed | `prober/test_supply.py` |
| [ADMIT12](ADMIT12.md) | A prober whose disk hangs leaves its racks unwatched, and nobody is paged | late or missed | `prober/test_supply.py`, `status/test_coverage.py` |
| [ADMIT13](ADMIT13.md) | A short outage gives 177 million undecided outcomes for under 10 million probes | wrong answer | `api/test_standing_in.py`, `prober/test_borrowed_batches.py` |
| [BESIDE1](BESIDE1.md) | Beside other faults, a sound neighbour is now and then paged for a link | wrong answer | `localizer/test_two_uplinks.py` |
| [CON1](CON1.md) | The console did not show unconfirmed alerts | wrong answer | `api/web/test_in_an_outage.py` |
| [CON2](CON2.md) | In an outage, one open alert page made other screens fail for everyone | late or missed | `api/web/test_in_an_outage.py` |
| [CON3](CON3.md) | A click could acknowledge an alert that had grown in place, and a link's pass outlasted its ToR | wrong answer | `api/web/test_beside_an_alert.py` |
| [CON4](CON4.md) | Small false or missing words in the console, and a tokens file in the wrong form | other | `api/web/test_beside_an_alert.py`, `security/test_tokens_file.py` |
| [DECI1](DECI1.md) | A lossless class crashed every prober of a fabric with no hosts | crash | `prober/test_pauses.py` |
| [DECI2](DECI2.md) | A low promised loss was alerted late, blinded the localizers, or never resolved | crash | `localizer/test_lower_promise.py`, `base/test_careless_files.py` |
| [DECI3](DECI3.md) | A storm of pause frames resolved the alert of a fault that went on | wrong answer | `localizer/test_clear_by_class.py` |
| [DECI4](DECI4.md) | A link between buildings was not tested beside a fault or a limit at one end, and the other end read healthy | wrong answer | `localizer/test_owed_tests.py`, `lab/sim/test_fabrics.py` |
| [DECI5](DECI5.md) | On dual stack, loud loss of one family's loopbacks was never paged | late or missed | `localizer/test_one_family.py` |
| [DECI6](DECI6.md) | Under a slower promise, the ends of side links and switches with hosts above the racks were never healthy | too vague | `localizer/test_owed_tests.py` |
| [DECI7](DECI7.md) | A switch whose hosts above the racks had only one family was never healthy, and blamed them | wrong answer | `localizer/test_owed_tests.py` |
| [DECI8](DECI8.md) | Top-ups starved the tests that borrow from the follow-up allowance | late or missed | `prober/test_followup.py` |
| [DECI9](DECI9.md) | A new topology dropped a prober's counts | too vague | `prober/test_counted_rounds.py` |
| [DECI10](DECI10.md) | Turning IPv6 off paged an acknowledged alert again | wrong answer | `localizer/alerts/test_growth.py` |
| [DECI11](DECI11.md) | With several fabrics, localizers judged probers by a plan that none of them had | late or missed | `plan/test_domain_plans.py` |
| [DECI12](DECI12.md) | Alerts stayed open too long while a prober shed | late or missed | `localizer/test_resting_trials.py` |
| [DECI13](DECI13.md) | Late copies beside a lossy prober paged sound top switches | wrong answer | `localizer/test_other_tops.py` |
| [DECI14](DECI14.md) | A mirror with no IPv6 rule could read healthy | wrong answer | `localizer/test_one_family_mirror.py` |
| [LEDG1](LEDG1.md) | After a restore of an etcd of one's own, a lasting fault gets an all-clear and no new alert | false statement | `api/test_caches_after_a_restore.py` |
| [LEDG3](LEDG3.md) | A topology that is applied during an upgrade is not used, and then blinds the fleet | late or missed | `api/test_mixed_releases.py` |
| [LEDG4](LEDG4.md) | A change is refused with 428, and is in force | false statement | `ledger/test_own_first_try.py` |
| [LEDG5](LEDG5.md) | `status` does not name a store whose disk hangs | late or missed | `ledger/store/test_failing_disk.py` |
| [LEDG6](LEDG6.md) | A request that is far too long gives a traceback, or blames the api nodes | crash | `api/test_long_requests.py` |
| [LEDG7](LEDG7.md) | After lost writes, an acknowledgement with `seq` alone can take a new alert | false statement | `ledger/test_acknowledging_after_a_loss.py` |
| [LEDG8](LEDG8.md) | Three slips around an etcd of one's own and an adopted archive | lost data | `ledger/store/test_own_etcd.py`, `ledger/archive/test_shared_archive.py`, `security/test_files.py` |
| [LEDG10](LEDG10.md) | One flipped bit on one store makes the archiver delete a file, or stop for good | lost data | `ledger/archive/test_damaged_listing.py` |
| [LEDG11](LEDG11.md) | A node without the ledger takes the fleet back to an old topology, or holds up a new one | false statement | `cluster/test_rollout_without_the_ledger.py` |
| [LEDG12](LEDG12.md) | Only the api nodes' certificates are watched | late or missed | `security/test_expiry.py` |
| [LEDG13](LEDG13.md) | After a restore, the loss of the last files from before it is told to nobody | lost data | `ledger/archive/test_archive_loss.py` |
| [LEDG20](LEDG20.md) | One slow store captures the nodes, though the other two are quick | late or missed | `ledger/test_repeats.py` |
| [LEDG21](LEDG21.md) | One machine with a wrong secret locks a new cluster out of its own etcd | crash or hang | `api/test_two_clusters.py` |
| [MIL3](MIL3.md) | At a million NICs, a ledger that has become slow can stay so, and hopsight blind | late or missed | `ledger/test_repeats.py` |
| [MON9](MON9.md) | The test of the monitoring rules can fail on the stores' metrics | other | `notify/test_monitoring.py` |
| [MOVE2](MOVE2.md) | While any prober is down, a removed switch's alert never resolves | late or missed | `lab/sim/test_moved_pods.py`, `localizer/cells/test_seat.py` |
| [MOVE3](MOVE3.md) | A cut between two probers breaks `nic_cap` | other | `cluster/test_detours.py` |
| [MOVE4](MOVE4.md) | A prober that cannot reach a cell's two holders keeps that cell's racks | late or missed | `lab/sim/test_partial_cuts.py` |
| [PACE1](PACE1.md) | A starved prober sheds nearly all of its probes, and faults are paged late or never | late or missed | `prober/test_pacing.py` |
| [PACE2](PACE2.md) | One failed prober of eight moves up to half of the racks, and slows all the others | late or missed | `plan/test_racks.py`, `prober/test_pacing.py`, `lab/sim/test_many_probers.py` |
| [PACE3](PACE3.md) | On a full machine, probes leave in bunches and miss up to half of all short outages | late or missed | `prober/test_large_probes.py` |
| [PAGE10](PAGE10.md) | A confirmed alert is not paged once the quorum is lost | late or missed | `notify/test_last_known.py` |
| [PAGE11](PAGE11.md) | An ended alert pages again, "because Alertmanager has restarted" | wrong answer | `notify/test_last_known.py` |
| [PAGE12](PAGE12.md) | A page that began unconfirmed does not keep its routing labels | wrong answer | `notify/test_last_known.py` |
| [PAGE13](PAGE13.md) | Without a quorum, gNMI delays every page of a stopped switch and tells nothing | late or missed | `notify/test_last_known.py` |
| [PAGE14](PAGE14.md) | Through the relay a large post never arrives, and then nothing pages | late or missed | `notify/test_relay.py` |
| [PAGE15](PAGE15.md) | A label import holds back every page | late or missed | `notify/test_last_known.py` |
| [PAGE16](PAGE16.md) | A switch that comes back dead is held back for up to 90 s | late or missed | `repair/gnmi/test_power.py` |
| [PAGE17](PAGE17.md) | A dead switch that is restarted while Alertmanager is down is never paged | late or missed | `repair/gnmi/test_power.py` |
| [PAGE18](PAGE18.md) | A warning gets an all-clear when the page that follows it is held back | wrong answer | `notify/test_last_known.py` |
| [PAGE19](PAGE19.md) | A ToR whose uplinks are shut in turn pages | wrong answer | `repair/gnmi/test_power.py` |
| [PAGE20](PAGE20.md) | A hung ToR pages nobody if the topology names port channels | late or missed | `repair/gnmi/test_power.py` |
| [PAGE21](PAGE21.md) | A page that is ahead of the ledger gets a false all-clear | wrong answer | `notify/test_last_known.py` |
| [PAGE22](PAGE22.md) | `HopsightPaused` lapses while the ledger is away | wrong answer | `notify/test_last_known.py` |
| [PAGE23](PAGE23.md) | One rejection of `ledger.went_back` loses it for good | late or missed | `notify/test_awkward_receivers.py` |
| [PAGE24](PAGE24.md) | A webhook that hangs is never reported as failing | late or missed | `notify/test_awkward_receivers.py` |
| [PAGE26](PAGE26.md) | With gNMI straight from the switches, a switch that is off pages if eight others went off just before | wrong answer | `repair/gnmi/test_direct_readings.py` |
| [PAGE27](PAGE27.md) | `notify.muted_notices` takes any word | other | `repair/test_warnings.py` |
| [PAGE30](PAGE30.md) | An api node that has just started may page again under other routing labels | wrong answer | `notify/test_edges_of_an_outage.py` |
| [PAGE31](PAGE31.md) | `status` does not name the relay through which the first post has arrived | other | `notify/test_edges_of_an_outage.py` |
| [PAGE32](PAGE32.md) | After a break in the lending, an open unconfirmed alert is not paged until the outage ends | late or missed | `notify/test_edges_of_an_outage.py` |
| [PAGE33](PAGE33.md) | An api node that loses the ledger pages a link that was mended in its maintenance | wrong answer | `notify/test_edges_of_an_outage.py` |
| [PAGE34](PAGE34.md) | After an outage an ended alert pages again, from an api node that regains the ledger later | wrong answer | `notify/test_edges_of_an_outage.py` |
| [PAGE35](PAGE35.md) | If the lone Alertmanager crashes in an outage, an alert that ended in it gets no all-clear | late or missed | `notify/test_edges_of_an_outage.py` |
| [PFC1](PFC1.md) | A storm of pauses in a class that is not declared lossless can page sound switches | wrong answer | `lab/sim/test_pfc_storms.py` |
| [READ1](READ1.md) | Behind tightly policed mirrors, a leaf's loss gives false `last_hop_loss` notices | wrong answer | `localizer/test_notices.py`, `lab/sim/test_still_wrong.py` |
| [READ2](READ2.md) | A nearly dead ToR gives a false `ambiguous_loss` notice at the other ToR of its pod | wrong answer | `lab/sim/test_still_wrong.py`, `localizer/test_notices.py` |
| [REST3](REST3.md) | After a restore and a restart, a fault that came back pages no webhook, and reads as acknowledged | late or missed | `api/test_found_after_a_restore.py`, `repair/test_restored.py` |
| [REST4](REST4.md) | One flipped bit in a maintenance record crashes every localizer | crash | `ledger/test_damaged_answers.py` |
| [REST6](REST6.md) | Events overtake `ledger.went_back`, which the receiver then ignores | false statement | `notify/test_awkward_receivers.py` |
| [REST7](REST7.md) | `Retry-After` begins again at each restart, even for a new URL | late or missed | `notify/test_awkward_receivers.py` |
| [REST8](REST8.md) | With clustered Alertmanagers, a node's start gives `HopsightBlind` a false all-clear | false statement | `notify/test_node_start.py` |
| [REST9](REST9.md) | `status` does not name a receiver that fails only on notices, or at another node | late or missed | `notify/test_node_start.py`, `notify/test_awkward_receivers.py` |
| [REST10](REST10.md) | The Python client cannot pass a hole in the alerts, and stops at a proxy's refusal | other | `api/test_moved_alerts.py`, `api/test_proxy_refusals.py` |
| [REST11](REST11.md) | A backup made with a full disk stops probing for good in an etcd of one's own | late or missed | `ledger/test_full_disk_note.py` |
| [SAFE12](SAFE12.md) | A dead part that no routed probe crosses reads `mitigated`, and `between` is `clear` across it | wrong answer | `repair/test_unknown_parts.py` |
| [SAFE13](SAFE13.md) | The ports of a server with only IPv6 addresses are not found | wrong answer | `repair/test_unknown_parts.py` |
| [SAFE14](SAFE14.md) | The past reads `clear` after the links between buildings have changed | wrong answer | `repair/test_unknown_parts.py` |
| [SAFE15](SAFE15.md) | A link with no host below it that is dead one way makes a drain `safe` | wrong answer | `lab/sim/test_fabrics.py` |
| [SAFE16](SAFE16.md) | The drain of a switch with no listed host is `safe` | wrong answer | `repair/test_unknown_parts.py` |
| [SAFE17](SAFE17.md) | No drain is `safe` in a fabric whose core has no host below it | late or missed | `repair/test_unknown_parts.py` |
| [SAFE18](SAFE18.md) | A drain that takes all of a server's IPv6 is `safe` | wrong answer | `repair/test_unknown_parts.py` |
| [SAFE19](SAFE19.md) | A drain onto a link where a pause begins is `safe` | wrong answer | `repair/test_unknown_parts.py` |
| [SAFE20](SAFE20.md) | With gNMI, `verify` passes a bundle between buildings that has a dead member | wrong answer | `repair/gnmi/test_cables.py` |
| [SAFE21](SAFE21.md) | A member that LACP has left out counts as a path if no LACP state comes, and one that is sent as 1 counts as left out | wrong answer | `repair/gnmi/test_cables.py`, `repair/gnmi/test_state.py` |
| [SAFE22](SAFE22.md) | An exporter that has lost its switches makes a drain `safe` | wrong answer | `repair/test_members.py` |
| [SAFE23](SAFE23.md) | No bundle passes `verify` if counters are dated by their last change | late or missed | `repair/gnmi/test_state.py` |
| [SAFE24](SAFE24.md) | A gNMI feed that brings no port's state looks sound | wrong answer | `repair/gnmi/test_feed.py` |
| [SAFE25](SAFE25.md) | A hostfile's options and counts are taken for hosts | late or missed | `repair/test_between.py` |
| [SET1](SET1.md) | `mirror-config` printed a set-up that can restart a SONiC switch | harm to a switch | `cli/test_platforms.py` |
| [SET2](SET2.md) | On EOS, a family that was taken off the probers stayed mirrored | harm to a switch | `cli/test_platforms.py` |
| [SET3](SET3.md) | Hosts lost their IPv6 addresses unsaid, and their ToR read healthy | wrong answer | `topology/test_dropped_input.py` |
| [SET4](SET4.md) | `import-netbox` joined two locations that share a name | wrong answer | `topology/test_dropped_input.py` |
| [SET5](SET5.md) | Two buildings that a core router joins were refused with a cure that could not work | other | `topology/test_dropped_input.py` |
| [SET6](SET6.md) | Excluding a rack beside an empty one paged `HopsightBlind` | wrong answer | `localizer/test_empty_racks.py` |
| [STALL1](STALL1.md) | A warning grew tenfold for what its rack's stalled hosts had dropped | wrong answer | `localizer/test_rate.py` |
| [SURE1](SURE1.md) | The drain of a prober's leaf that has no listed host is `safe` | wrong answer | `repair/test_unknown_parts.py` |
| [TUN6](TUN6.md) | A ToR whose IPv6 tunnel has stopped can be paged for losing IPv6, and its alert can outlast a repair | wrong answer | `localizer/test_one_family.py` |
| [WRONG1](WRONG1.md) | Two neighbours' losses made an alert take back its direction, and page again | wrong answer | `localizer/alerts/test_belied_direction.py` |
| [WRONG2](WRONG2.md) | A bundle's bad member was paged as the leaf's sound link to a ToR | wrong answer | `localizer/test_short_bundle.py` |
| [WRONG3](WRONG3.md) | Losses that were weighed seconds late cleared a faulty leaf, and paged its ToR's link | wrong answer | `localizer/test_two_uplinks.py` |
| [WRONG4](WRONG4.md) | A sound leaf was paged for the losses of three ToRs below it | wrong answer | `localizer/test_links_beside.py` |
| [EARLY1](EARLY1.md) | Copies that overtake their round's plan are dropped, and a loss can be put on the wrong link | wrong answer | `analyzer/test_waiting.py` |
| [NEAR1](NEAR1.md) | Several quiet faults on neighbouring switches may never be paged | late or missed | `lab/sim/test_quiet_loss_still_missed.py` |
| [SIX2](SIX2.md) | On dual stack, a leaf's loss on the way up paged again though it had not grown | wrong answer | `localizer/test_shown_details.py` |
| [EVID1](EVID1.md) | An update for a lossy leaf can list probes that another switch dropped | wrong answer | `lab/sim/test_on_some_seeds.py` |
| [HOUR2](HOUR2.md) | Without a quorum, `GET /query` crashes its worker | other | `api/test_sql.py` |
| [TWIN3](TWIN3.md) | Without IP-in-IP, a right alert beside a silent mirror can gain a wrong detail | wrong answer | `lab/sim/test_no_ip_in_ip.py` |
| [A1](A1.md) | One slow reply stops a prober finding losses for good, and the switch reads healthy | wrong answer | `lab/sim/test_after_a_stall.py`, `prober/test_patience.py` |
| [A2](A2.md) | Probes that were only delayed raise a critical alert | wrong answer | `lab/sim/test_deep_queues.py` |
| [A3](A3.md) | Adding a traffic class one node at a time breaks the other nodes | wrong answer | `cluster/test_mixed_settings.py` |
| [A4](A4.md) | In large racks half of the lost probes are never called lost | late or missed | `prober/test_whole_probers.py` |
| [A5](A5.md) | After 131,072 starts or topology changes no prober can start | crash or hang | `prober/test_whole_probers.py` |
| [A6](A6.md) | Probes get no outcome after the analyzers were long cut off from the ledger | late or missed | `analyzer/test_sealer_backlog.py` |
| [A7](A7.md) | `nic_cap` is passed after a prober's pause | other | `prober/test_whole_probers.py` |
| [A8](A8.md) | Empty UDP datagrams end an analyzer | security | `wire/test_odd_arrivals.py` |
| [A9](A9.md) | An interface that is made again is never used again | crash or hang | `wire/test_replugged.py` |
| [A10](A10.md) | A second process under a node's name leaves the first deaf, while others count it live | crash or hang | `cluster/test_namesakes.py` |
| [A11](A11.md) | Outcomes come late if a prober dies during a topology change | late or missed | `topology/test_reload_failures.py` |
| [A12](A12.md) | A step of the wall clock makes waiting replies seem late | wrong answer | `wire/test_odd_arrivals.py` |
| [A13](A13.md) | One failure to start `hopsight check` ends a node's watch on the topology | crash or hang | `topology/test_reload_failures.py` |
| [A14](A14.md) | Loss in the racks of a prober that runs a fifth of each second is sometimes never alerted | late or missed | `lab/sim/test_stutters.py` |
| [A15](A15.md) | Settings that passed validation ended a node | crash or hang | `cli/test_careless_commands.py` |
| [A16](A16.md) | A `promise.loss` of 1e-9 overflowed in the localizer | crash or hang | `cli/test_careless_commands.py` |
| [A17](A17.md) | One rerouted run marks a hop as sprayed until a restart | other | `analyzer/test_evidence.py` |
| [ADM1](ADM1.md) | A changed file undoes a later apply that repeats the last one | lost data | `ledger/test_confirmed_topology.py` |
| [ADM2](ADM2.md) | One unreadable topology file keeps all later ones out of the archive | lost data | `api/test_old_topologies.py` |
| [ADM3](ADM3.md) | A node crashes on every line that it logs to a full disk | late or missed | `base/test_failing_threads.py` |
| [ADM4](ADM4.md) | `mirror-config --out` leaves some files, and an empty undo, on a disk that fills | other | `cli/test_switches.py` |
| [ADM5](ADM5.md) | An open console drops its alerts when its api node is back before the stores | wrong answer | `api/web/test_agreement.py` |
| [ADM6](ADM6.md) | The console's withdrawn `Passed` comes back when the later alert resolves | wrong answer | `api/web/test_agreement.py` |
| [ALR1](ALR1.md) | A bundle's member that drops large packets on their way up reads healthy | wrong answer | `lab/sim/test_bundles.py` |
| [ALR2](ALR2.md) | A paused prober gets a member's alert resolved while its fault lasts | wrong answer | `lab/sim/test_bundles.py` |
| [ALR3](ALR3.md) | A ToR of a bonded pair that is off is paged when its partner dies | wrong answer | `lab/sim/test_bonded_pairs.py` |
| [ALR4](ALR4.md) | A drained link is paged in place of a dead member of another bundle | wrong answer | `lab/sim/test_bundles.py` |
| [ALR5](ALR5.md) | Sound ToRs are paged for a faulty leaf that has left the topology | wrong answer | `lab/sim/test_unlisted_switch.py` |
| [ALR6](ALR6.md) | A dead spine reads as switched off where no host answers | wrong answer | `lab/sim/test_untested_parts.py` |
| [ALR8](ALR8.md) | A sound spine gets a warning where every switch loses the most that counts as background | wrong answer | `localizer/test_proof.py` |
| [ALR10](ALR10.md) | An alert for two links pages for the second after both have stopped losing | wrong answer | `lab/sim/test_production_seeds.py` |
| [ARC1](ARC1.md) | One topology that cannot be archived keeps all older ones in the ledger | other | `ledger/archive/test_damaged_places.py` |
| [ARC2](ARC2.md) | Damage to the archive's folder of alerts reads as an outage of the archive | other | `ledger/archive/test_damaged_places.py` |
| [ARC3](ARC3.md) | After a restore, a topology that was used again leaves the archive before its outcomes | lost data | `ledger/archive/test_damaged_places.py` |
| [ASK1](ASK1.md) | A ToR's only sound uplink is `safe` to drain once the ToR has any other alert | wrong answer | `api/repair/test_parts.py` |
| [ASK2](ASK2.md) | The maintenance of one port holds back the page for the server's other port | wrong answer | `api/repair/test_two_ports.py` |
| [ASK3](ASK3.md) | `verify` passes a link that was shut before the question, by an earlier verification's probes | wrong answer | `notify/test_repair_desk.py` |
| [ASK4](ASK4.md) | A drain, `verify` and the server's page ignore `host_moved` | wrong answer | `api/repair/test_servers_ports.py` |
| [ASK5](ASK5.md) | `verify` passes a server that is bonded to one ToR | wrong answer | `api/repair/test_servers_ports.py` |
| [ASK6](ASK6.md) | The timeline lacks a mitigated alert's acknowledgement, and later forgets that it was mitigated | wrong answer | `api/repair/test_between.py` |
| [ASK8](ASK8.md) | Both uplinks of a ToR are reserved as `safe`, if the second is down as it is asked | wrong answer | `api/repair/test_drains.py` |
| [ASK9](ASK9.md) | A server's only sound ToR is `safe` to drain, while its other ToR loses what its hosts send | wrong answer | `api/repair/test_two_ports.py` |
| [ASK10](ASK10.md) | `verify` passes a ToR in maintenance that is known to corrupt 5% | wrong answer | `api/repair/test_verdicts.py` |
| [ASK12](ASK12.md) | A link's held-back alert pages as the link leaves the topology | wrong answer | `api/repair/test_servers_ports.py` |
| [ASK13](ASK13.md) | `maintenance end 'GLOB'` skips a part that is out of the topology | wrong answer | `api/repair/test_ending.py` |
| [ASK14](ASK14.md) | A chip's alert counts, lists and pages all of its ToR's servers | wrong answer | `lab/sim/test_several_links.py` |
| [AUD1](AUD1.md) | With one damaged disk the stores restart slowly, and meanwhile advise giving up writes that they are saving | wrong answer | `ledger/store/test_log_read_again.py`, `ledger/store/test_store_rules.py` |
| [B-F1](B-F1.md) | An api node replays every past alert as it starts | late or missed | `api/test_old_alerts.py` |
| [B-F2](B-F2.md) | A ToR that cuts off its rack during maintenance is never paged, if a localizer restarts meanwhile | late or missed | `lab/sim/test_held_for_maintenance.py` |
| [B-F3](B-F3.md) | The fleet is blind while only the probers have a new topology | late or missed | `topology/test_reload.py` |
| [B-F4](B-F4.md) | A webhook that hangs up on one message gets no later alert | late or missed | `notify/test_awkward_receivers.py` |
| [B-F5](B-F5.md) | A flapping fault gets an all-clear after one prober dies, and the drill passes | wrong answer | `lab/sim/test_flapping_in_a_failover.py`, `lab/checks/test_checks.py` |
| [B-F6](B-F6.md) | A standing black hole becomes `loss` after a change of topology | wrong answer | `localizer/test_rise_to_critical.py` |
| [B-G1](B-G1.md) | Importers, `mirror-config` and `decode` are silently wrong about real gear | wrong answer | `topology/test_netbox_answers.py`, `topology/test_containerlab.py`, `cli/test_switches.py`, `analyzer/test_direction.py` |
| [B-G9](B-G9.md) | A leader that was paused and deposed could answer a read with old values | wrong answer | `ledger/test_stale_reads.py`, `ledger/store/test_etcd_programs.py` |
| [B-U1](B-U1.md) | A switch dies beside an acknowledged cable, and nobody is paged | late or missed | `notify/test_growing_alerts.py` |
| [B-U2](B-U2.md) | Two bad cables read as the whole switch | wrong answer | `lab/sim/test_several_links.py` |
| [B-U3](B-U3.md) | After a change of topology, older history reads as empty | wrong answer | `api/test_old_topologies.py` |
| [B-U4](B-U4.md) | A host with one dead port of eight is called off | wrong answer | `lab/sim/test_host_ports.py` |
| [B-U5](B-U5.md) | A switch's queue is blamed on the hosts below it | wrong answer | `lab/sim/test_host_ports.py` |
| [B-U6](B-U6.md) | A host's page says "No" while its cable loses 0.5% | wrong answer | `lab/sim/test_host_ports.py`, `api/web/test_host.py` |
| [B-U7](B-U7.md) | Notices carry the present time | wrong answer | `lab/sim/test_host_ports.py`, `api/test_terminal.py` |
| [B-U8](B-U8.md) | The history hides an outage | wrong answer | `notify/test_growing_alerts.py` |
| [B-U9](B-U9.md) | Evidence is shown on another link than the alert's | wrong answer | `lab/sim/test_several_links.py` |
| [B-U10](B-U10.md) | A dual-stack host is refused, with wrong advice | other | `topology/test_check.py` |
| [B-U11](B-U11.md) | Without etcd, the demo compiles first and then names a Makefile that is not there | other | `cli/test_missing_parts.py` |
| [B-U12](B-U12.md) | A missing interface is not named | other | `cli/test_missing_parts.py` |
| [B-U13](B-U13.md) | An alert for a bundle names its first member | wrong answer | `lab/sim/test_several_links.py` |
| [B-V1](B-V1.md) | Sound leaves are paged for replies that a cut-through ToR damaged | wrong answer | `lab/sim/test_cut_through.py` |
| [B-V3](B-V3.md) | An alert gives a kind or a rate that was not shown | wrong answer | `localizer/test_black_holes.py`, `localizer/test_rise_to_critical.py` |
| [B-V4](B-V4.md) | Notices have no cause | wrong answer | `localizer/test_notices.py` |
| [B-V5](B-V5.md) | An alert is still open a minute after its fault | wrong answer | `localizer/test_all_clear.py` |
| [BRD1](BRD1.md) | After a canary was rolled back, the upgrade brings back an old topology | lost data | `ledger/test_confirmed_topology.py` |
| [BRD2](BRD2.md) | A new file on every machine is never taken up | lost page | `ledger/test_confirmed_topology.py` |
| [BRD3](BRD3.md) | An apply that was held up undoes a later, repeated one | lost data | `ledger/test_confirmed_topology.py` |
| [BRD4](BRD4.md) | An analyzer that returns with its former file before the probers start applies it | lost data | `ledger/test_confirmed_topology.py` |
| [BRK1](BRK1.md) | The Python client of 0.2.0 cannot start a maintenance while one of two api nodes is down | other | `api/test_late_requests.py` |
| [BRK2](BRK2.md) | A server's maintenance moves to another server at a change of topology | wrong answer | `api/repair/test_two_ports.py` |
| [BRK3](BRK3.md) | An api node that was paused files an alert over the time in which it was mitigated | wrong answer | `api/repair/test_between.py` |
| [BRK4](BRK4.md) | One api node's wrong clock takes an open alert off the other's timeline | wrong answer | `api/repair/test_clocks.py` |
| [BRK5](BRK5.md) | Two racks' last shared leaf is reserved as `safe`, if its link is down as it is asked | wrong answer | `api/repair/test_drains.py` |
| [BRK6](BRK6.md) | A correction of the fleet's clocks ends a maintenance at the api node's next restart | wrong answer | `ledger/test_countdown.py` |
| [BRK7](BRK7.md) | Changes that 0.2.0 wrote are logged as made again, though none was lost | other | `ledger/test_any_order_of_restores.py` |
| [BRK8](BRK8.md) | The timeline loses the time of a loss that was mitigated before any api node saw it | wrong answer | `api/repair/test_between.py` |
| [BRK10](BRK10.md) | Beside an api node of 0.2.0, the maintenance of a server with two NICs holds back no page | wrong answer | `api/repair/test_two_ports.py` |
| [BRK11](BRK11.md) | A hung Prometheus makes `maintenance start` fail at every api node | other | `api/test_hung_prometheus.py` |
| [BRK12](BRK12.md) | Ending a maintenance right after a passed `verify` pages for the mended link | wrong answer | `notify/test_repair_desk.py` |
| [BRK13](BRK13.md) | Taking one of a server's two ports out of the topology pages its held-back alert | wrong answer | `api/repair/test_two_ports.py` |
| [BRK14](BRK14.md) | One alerted server's port makes every drain above its rack `unknown` | other | `lab/sim/test_beneath_an_alert.py` |
| [BRP1](BRP1.md) | `import-containerlab` refuses a lab whose server has an address that it makes up | wrong answer | `topology/test_containerlab.py` |
| [BRP2](BRP2.md) | SONiC's undo takes ports off a table that nobody widened | wrong answer | `cli/test_switches.py` |
| [BRP3](BRP3.md) | SONiC's undo leaves a retired prober's tunnel | leak | `cli/test_switches.py` |
| [BRP4](BRP4.md) | `import-netbox` omits a switch's disabled ports untold, and gives a prober a VIP | wrong answer | `topology/test_netbox_answers.py` |
| [BRP5](BRP5.md) | With only api nodes of 0.2.0 left, a newer node's maintenance never ends | late or missed | `ledger/test_countdown.py` |
| [BRP7](BRP7.md) | An api node whose clock is ahead deletes a maintenance that it never counted | wrong answer | `ledger/test_countdown.py` |
| [BRP8](BRP8.md) | A `link_shut` warning never resolves if a switch has no mirror | other | `api/repair/test_warnings.py` |
| [BRP9](BRP9.md) | One slow answer lets another api node send a webhook that switch's next event first | other | `notify/test_refused_switch.py` |
| [BRP11](BRP11.md) | With clustered Alertmanagers, a page comes again after its all-clear | wrong answer | `notify/test_clustered_peers.py` |
| [BRS1](BRS1.md) | `verify` passes a prober's ToR that drops 30% to each of its servers | wrong answer | `api/repair/test_verdicts.py` |
| [BRS2](BRS2.md) | With probers in racks, a live rack's only leaf is safe to drain | wrong answer | `api/repair/test_wirings.py` |
| [BRS3](BRS3.md) | A ToR without IP-in-IP is paged for what its last leaf drops in maintenance | wrong answer | `lab/sim/test_held_for_maintenance.py` |
| [BRS4](BRS4.md) | A leaf that boots with no mirror and no IP-in-IP still counts as off | wrong answer | `api/repair/test_simulated.py`, `api/repair/test_parts.py` |
| [BRS5](BRS5.md) | `verify` passes a link that drops east-west packets | wrong answer | `api/repair/test_verdicts.py` |
| [C1](C1.md) | Anyone, with no token, can fill an api node's memory | security | `api/test_strangers.py` |
| [C2](C2.md) | After a restore or lost writes, a switch's next fault pages nobody | lost data | `notify/test_lost_pages.py` |
| [C3](C3.md) | An acknowledgement in flight across a restore loops for ever, and then takes a later alert | wrong answer | `ledger/test_acknowledging_after_a_loss.py` |
| [C4](C4.md) | The commands send the token in the clear | security | `api/test_terminal.py` |
| [C5](C5.md) | The runbook's own query blames a sound host | wrong answer | `api/test_sql_answers.py` |
| [C6](C6.md) | A ToR that drops 5% is "measured to be under 0.15%" | wrong answer | `api/test_terminal.py` |
| [C7](C7.md) | Without tokens, any web page can read everything and silence switches | security | `api/test_strangers.py` |
| [C8](C8.md) | One 500 from a webhook that is coming back from an outage loses an alert | lost data | `notify/test_lost_pages.py` |
| [C9](C9.md) | After a restore a webhook sees a seq again, and never hears resolved | wrong answer | `notify/test_after_a_loss.py` |
| [C10](C10.md) | The shipped Prometheus rules can tell nobody | other | `notify/test_lost_pages.py` |
| [C11](C11.md) | `hopsight alerts --follow` says nothing when every prober dies | wrong answer | `api/test_terminal.py` |
| [C12](C12.md) | The commands do not say which switch a notice is about | other | `api/test_terminal.py` |
| [C13](C13.md) | A note can rewrite a colleague's terminal | security | `api/test_terminal.py` |
| [C14](C14.md) | A stranger could hold 64 MB on each connection to a mailbox | security | `security/test_unfinished.py` |
| [C15](C15.md) | A receiver that trickled its headers held up deliveries, with no sign | crash or hang | `notify/test_endless_answers.py` |
| [C16](C16.md) | A paused api node starts maintenance after its client has given up | other | `api/test_given_up_requests.py` |
| [C17](C17.md) | `keys grant` beside `keys revoke` undoes the revocation | security | `security/test_unfinished.py` |
| [C18](C18.md) | A Python client that is behind on outcomes can run out of memory | crash or hang | `api/test_steady_readers.py` |
| [C19](C19.md) | Readers that keep reading cut each other off | other | `api/test_steady_readers.py` |
| [C20](C20.md) | `hopsight up` ends when its cursor is refused, as after a restore | crash or hang | `api/test_terminal.py` |
| [C21](C21.md) | `hopsight query` drops a column, and rounds probe IDs | wrong answer | `api/test_sql_answers.py` |
| [C22](C22.md) | An alert's page fails once its peers have lost no probe for 20 minutes | crash or hang | `api/web/test_quiet_peers.py` |
| [C23](C23.md) | A switch that leaves the topology is called clean, and its alert cannot be acknowledged | wrong answer | `api/test_terminal.py`, `api/test_removed_switch.py` |
| [C24](C24.md) | Odd values get a 500 from the API, or a traceback from a command | other | `api/test_strangers.py`, `api/test_terminal.py` |
| [C25](C25.md) | A test of the web page does not find "Busy or silent hosts" among an alert's ruled-out causes | other | `api/web/test_night_shift.py` |
| [C26](C26.md) | A stranger could hold connections to an api node for ever | security | `api/test_strangers.py` |
| [C27](C27.md) | Switches that are never probed were missing from `/switches`, the metrics and the console's count | wrong answer | `api/web/test_left_out.py` |
| [C28](C28.md) | The console's guide said that peers' loss is over five minutes | other | none yet |
| [C29](C29.md) | No rule fired for one stale api node that has its ledger, or for a localizer's errors | other | `notify/test_monitoring.py` |
| [CELL2](CELL2.md) | With several cells, a sound ToR was paged | wrong answer | `localizer/test_shown_details.py` |
| [CELL4](CELL4.md) | At full size, an alert named the wrong classes | wrong answer | `localizer/test_shown_details.py` |
| [CELL6](CELL6.md) | In a large fleet, a fault that was proved just as an analyzer failed was never paged | late or missed | `localizer/test_rise_to_critical.py` |
| [CERT1](CERT1.md) | For expired certificates the page advises giving up a sound store | wrong answer | `security/test_expired_certificates.py` |
| [CHG1](CHG1.md) | A change of topology restarts the probers, analyzers and localizers | late or missed | `topology/test_applying.py` |
| [CHG2](CHG2.md) | Analyzers do not follow a minority of the probers, even if no other runs | late or missed | `ledger/test_confirmed_topology.py` |
| [CHG3](CHG3.md) | The first api node on an earlier release's ledger reads every alert event | late or missed | `api/test_old_alerts.py` |
| [CHG5](CHG5.md) | While the topology keeps changing under policers, an alert can be late | late or missed | `prober/test_caps.py` |
| [CHG6](CHG6.md) | At 12,000 switches on one machine, constant changes of topology make the probers shed | late or missed | `cluster/test_versions.py`, `lab/sim/test_changing_topology.py` |
| [CHG7](CHG7.md) | An update gave a quiet fault nine times its rate, just after its prober had died | wrong answer | `localizer/test_undercount.py` |
| [CLI1](CLI1.md) | A drain is `safe` over a lossy uplink, if the ToR's alert is for the whole switch | wrong answer | `api/repair/test_parts.py` |
| [CLI2](CLI2.md) | `verify` passes a switch in maintenance that drops east-west packets on one link | wrong answer | `api/repair/test_verdicts.py` |
| [CLI3](CLI3.md) | With a prober in a rack, an alert names the wrong servers and pages their teams | wrong answer | `api/repair/test_wirings.py` |
| [CLI4](CLI4.md) | Two drains pass that leave two pods joined only by the probers' own switch | wrong answer | `api/repair/test_wirings.py` |
| [CLI5](CLI5.md) | An api node whose clock is ahead makes a past fault read `clear` | wrong answer | `api/repair/test_clocks.py` |
| [CLI6](CLI6.md) | An api node that comes back with its clock ahead deletes a maintenance while the other is paused | wrong answer | `ledger/test_countdown.py` |
| [CLI7](CLI7.md) | A localizer's wrong clock moves its alerts on the timeline | wrong answer | `api/repair/test_clocks.py` |
| [CLI8](CLI8.md) | A page is routed by a label that was removed before its fault began | wrong answer | `notify/test_distinct_pages.py` |
| [CLI9](CLI9.md) | A drain is `safe` over the unmeasured port of a server with a probing limit | wrong answer | `api/repair/test_parts.py` |
| [CLI10](CLI10.md) | A drain is `safe` over the lossy uplink of a ToR that reads `loss_not_located` | wrong answer | `api/repair/test_parts.py` |
| [CLI11](CLI11.md) | A bad uplink is not named beside quieter loss on its whole switch | wrong answer | `lab/sim/test_several_links.py` |
| [CLI12](CLI12.md) | A `last_hop_loss` warning never resolves at a prober's own ToR, or at one with no mirror | other | `api/repair/test_warnings.py` |
| [CLI14](CLI14.md) | Ending a link's maintenance pages for loss that is long over | wrong answer | `notify/test_distinct_pages.py` |
| [COR1](COR1.md) | A dead prober gets the alert for a top switch's link to it resolved | wrong answer | `lab/sim/test_untested_parts.py` |
| [COR2](COR2.md) | A sound ToR is paged for what its leaves drop in their maintenance | wrong answer | `lab/sim/test_held_for_maintenance.py` |
| [COR3](COR3.md) | An unchanged fault of a line chip pages again, without its chip | wrong answer | `lab/sim/test_other_wirings.py` |
| [COR4](COR4.md) | A dead ToR gets no page if it is its pod's only probed one | late or missed | `lab/sim/test_untested_parts.py` |
| [CORE2](CORE2.md) | A black hole for replies at a ToR without IP-in-IP is not paged | late or missed | `lab/sim/test_hard_to_place.py` |
| [CORE4](CORE4.md) | A page for outages lists probes that the switch's policer dropped | wrong answer | `localizer/test_listing.py` |
| [DAT1](DAT1.md) | A failed machine takes the cluster back to another's old topology file | lost data | `ledger/test_confirmed_topology.py`, `topology/test_applying.py` |
| [DAT2](DAT2.md) | The 1,001st apply undoes them all | lost data | `ledger/test_confirmed_topology.py` |
| [DAT3](DAT3.md) | After an upgrade from 5743450, old outcomes lose their host, ToR and hops | lost data | `upgrade/test_stored_plans.py`, `ledger/test_unstored_topology.py` |
| [DAT4](DAT4.md) | One api node whose clock is ahead deletes the timeline, results of `verify` and loss curves | lost data | `ledger/test_ages.py` |
| [DAT5](DAT5.md) | The defaults lose old alerts, known outcomes and a pause | lost data | `ledger/test_whole_backups.py`, `ledger/test_quota.py`, `ledger/test_controls.py`, `base/test_archive_settings.py`, `ledger/test_long_histories.py` |
| [DAT6](DAT6.md) | A restore brings back a pause or rule that was ended over 50 changes ago | wrong answer | `ledger/test_controls.py` |
| [DET1](DET1.md) | A chip's or a switch's loss is put on single links | wrong answer | `lab/sim/test_on_some_seeds.py`, `localizer/test_links_beside.py` |
| [DET2](DET2.md) | A right rate is cut to a quarter | wrong answer | `localizer/test_rise_to_critical.py` |
| [DET4](DET4.md) | A black hole changes its kind 33 times in ten seconds | other | `localizer/test_rise_to_critical.py` |
| [DOC1](DOC1.md) | A step of the deployment guide exits 2, and the changelog lacks the client's move | other | `cli/test_guide.py` |
| [DRN1](DRN1.md) | The warning of a forced maintenance can miss a link that was just shut | wrong answer | `notify/test_repair_desk.py` |
| [DRN2](DRN2.md) | `drain-check` counts a bundle's members as up | wrong answer | `api/repair/test_parts.py`, `api/repair/test_members.py` |
| [ECN1](ECN1.md) | Probes are not ECN-capable, so a sound, busy lossless queue can drop them and no RoCE | wrong answer | `lab/sim/test_ecn.py` |
| [ETCD1](ETCD1.md) | With a role for `hopsight/` alone, nothing is archived | late or missed | `ledger/store/test_own_etcd.py` |
| [EXT1](EXT1.md) | With `probing.experiments`, a bad cable's page and its direction can come seconds late | late or missed | `lab/sim/test_details.py` |
| [FAB1](FAB1.md) | A link to a prober gets an all-clear when that prober's NIC stops receiving | wrong answer | `lab/sim/test_untested_parts.py` |
| [FAB2](FAB2.md) | A ToR that drops full-size packets gets its all-clear once their copies stop arriving | wrong answer | `lab/sim/test_retests.py` |
| [FAB3](FAB3.md) | Loss on the link between one of two probers and a border is put on the prober | late or missed | `lab/sim/test_heavy_loss_on_links.py` |
| [FAB5](FAB5.md) | Excluding a rack gives an all-clear for a leaf that drops its east-west traffic | wrong answer | `lab/sim/test_retests.py` |
| [FAB6](FAB6.md) | A link that drops full-size packets gets its all-clear once the servers below are off | wrong answer | `lab/sim/test_retests.py` |
| [FAB8](FAB8.md) | A link from a leaf to a ToR that drops every full-size packet is paged late | wrong answer | `lab/sim/test_full_size_packets.py` |
| [FAB9](FAB9.md) | At a headroom of 1, a server's port that drops all large packets is not paged | wrong answer | `lab/sim/test_heavy_loss_still_missed.py` |
| [FAB11](FAB11.md) | One spine's port that drops full-size packets pages the whole sound border | wrong answer | `lab/sim/test_full_size_packets.py` |
| [FAB12](FAB12.md) | A port that corrupts everything is first paged as its switch | other | `lab/sim/test_swept_seeds.py` |
| [FAB13](FAB13.md) | A spine that loses 0.3% of full-size packets gets only a warning, with too low a rate | wrong answer | `lab/sim/test_full_size_packets.py` |
| [FAB14](FAB14.md) | The `link_shut` notice of a paged, shut link ends and returns | wrong answer | `localizer/test_notices.py` |
| [FALS1](FALS1.md) | A ToR's loss on the way up is said to be on the way down | wrong answer | `lab/sim/test_searched_seeds.py` |
| [FALS2](FALS2.md) | A sound ToR is paged as its policer of IP-in-IP is first overrun | wrong answer | `lab/sim/test_swept_seeds.py` |
| [FALS3](FALS3.md) | Sound spines are named for their leaves' quiet black holes | wrong answer | `lab/sim/test_swept_seeds.py` |
| [FALS4](FALS4.md) | A right page gives a wrong direction, class, rate or link | wrong answer | `lab/sim/test_swept_seeds.py`, `lab/sim/test_experiments.py` |
| [FALS5](FALS5.md) | Sound spines are paged for the replies that a dead border takes | wrong answer | `lab/sim/test_sound_gear.py` |
| [FALS6](FALS6.md) | What one ToR of a bonded pair eats is put on the links to its partner | wrong answer | `lab/sim/test_sound_gear.py` |
| [FILE1](FILE1.md) | `labels import` refuses tables as spreadsheets save them | other | `cli/test_label_tables.py` |
| [GAP1](GAP1.md) | After a restore, a page that was sent without the ledger can come a second time | wrong answer | `api/test_without_the_ledger.py`, `api/test_standing_in.py` |
| [GAP2](GAP2.md) | An acknowledgement can push an unconfirmed event out of the ledger | lost data | `notify/test_after_an_outage.py` |
| [GAP3](GAP3.md) | After an outage, a page that was sent without the ledger is called lost | wrong answer | `notify/test_after_an_outage.py` |
| [GAP4](GAP4.md) | After a long outage, new faults are not paged while its batches are handed over | late or missed | `notify/test_after_an_outage.py` |
| [GAP5](GAP5.md) | An api node that wakes in a second outage can page an alert that has ended | wrong answer | `api/test_standing_in.py` |
| [GAP6](GAP6.md) | A localizer that restarts while the stores are away takes its cell back, and pages nothing | late or missed | `api/test_without_the_ledger.py` |
| [GEAR1](GEAR1.md) | `mirror-config` misreads aliases, QoS maps, priorities and EOS's management network | wrong answer | `cli/test_switches.py` |
| [GEAR2](GEAR2.md) | `import-containerlab` takes a server for a switch, and drops addresses untold | wrong answer | `topology/test_containerlab.py` |
| [HALF1](HALF1.md) | A node goes on without a thread or task that has failed | hang | `base/test_failing_threads.py` |
| [HID1](HID1.md) | An alert can have the wrong kind | wrong answer | `lab/sim/test_cut_seeds.py`, `lab/sim/test_unplaced_loss.py` |
| [HID2](HID2.md) | A sound switch is paged where another cause brings the same packets | wrong answer | `lab/sim/test_same_packets.py`, `lab/sim/test_sound_gear.py`, `lab/sim/test_reassurance.py`, `lab/checks/test_either.py` |
| [HID3](HID3.md) | A notice can be of the wrong kind, or at a sound switch | wrong answer | `lab/sim/test_changing_topology.py`, `lab/sim/test_notices_at_a_takeover.py`, `lab/sim/test_reassurance.py`, `lab/sim/test_piled_up_trouble.py` |
| [HOUR1](HOUR1.md) | While a prober stutters, a busy host can get `hosts_silent` | wrong answer | `localizer/test_notices.py` |
| [I1](I1.md) | A dead ToR in a fabric of two levels is never alerted | wrong answer | `lab/sim/test_ordinary_fabrics.py` |
| [I2](I2.md) | Replies that the only live prober drops page for sound top switches | wrong answer | `lab/sim/test_ordinary_fabrics.py` |
| [I3](I3.md) | Loss on a link that is all of one side of a switch is never alerted | late or missed | `lab/sim/test_ordinary_fabrics.py` |
| [I4](I4.md) | Adding a traffic class with a rolling restart gives wrong answers | wrong answer | `cluster/test_changed_classes.py` |
| [I5](I5.md) | An analyzer that returns with another topology file is worse than a dead one | late or missed | `topology/test_missed_change.py` |
| [I6](I6.md) | One shut bundle of parallel links leaves nearly every switch `partial` | wrong answer | `lab/sim/test_ordinary_fabrics.py` |
| [I7](I7.md) | One bad link pages twice, once for each end | wrong answer | `lab/sim/test_ordinary_fabrics.py` |
| [I8](I8.md) | A name in the topology can add commands to what `mirror-config` prints | security | `cli/test_switches.py` |
| [I9](I9.md) | The commands print notices without their switch | wrong answer | `api/test_notice_lines.py` |
| [I10](I10.md) | A key that is given twice silently undoes the first | other | `base/test_careless_files.py` |
| [I11](I11.md) | `import-netbox` writes a partial file if a row leaves NetBox between two pages | wrong answer | `topology/test_netbox_answers.py` |
| [I12](I12.md) | `drill --out .` overwrites the user's own files | lost data | `lab/drill/test_out_folder.py` |
| [I13](I13.md) | `keys make` overwrites the authority's key, or the machines' secrets | lost data | `security/test_keys_again.py` |
| [I14](I14.md) | Settings are accepted under which the system cannot keep its word | crash or hang | `base/test_careless_files.py` |
| [I15](I15.md) | The open alert of a removed switch cannot be acknowledged, and odd options give a traceback | other | `api/test_careless_requests.py` |
| [I16](I16.md) | Restarting an analyzer's unit leaves its localizer on the old secret and configuration | other | `security/test_deploy_units.py` |
| [I17](I17.md) | An alert gives the wrong port number, and `sweep run --help` crashes | wrong answer | `topology/test_port_numbers.py`, `cli/test_help.py` |
| [I18](I18.md) | False sentences in the documents, and a traceback from `found-ledger` | other | `cli/test_careless_commands.py` |
| [I19](I19.md) | The only prober's own loss gets no notice | late or missed | `lab/sim/test_what_is_told.py` |
| [I21](I21.md) | With one of two probers down, a top switch's loss towards the other is never alerted | late or missed | `lab/sim/test_lone_prober.py` |
| [I22](I22.md) | Loss at the only ToR below the only leaf is not always alerted | late or missed | `localizer/test_loud_faults.py` |
| [I23](I23.md) | import-netbox accepted the loss of any number of cables, and of a tenth of the hosts in every round | lost data | `topology/test_removals.py` |
| [I24](I24.md) | `check` accepted a mark equal to a DSCP, two nodes on one port, and hosts at 0.0.0.0 or 224.0.0.1 | other | `cli/test_careless_commands.py` |
| [I25](I25.md) | `check` said that a switch with hosts of its own leads to no rack with a host | wrong answer | `cli/test_careless_commands.py` |
| [I26](I26.md) | A `max_rate` of 10**18 gave a traceback | crash or hang | `cli/test_careless_commands.py` |
| [I27](I27.md) | `hopsight switch ..` gave a traceback | crash or hang | `api/test_careless_requests.py` |
| [I28](I28.md) | A damaged `authority.key` gave a traceback | crash or hang | `cli/test_careless_commands.py` |
| [I29](I29.md) | A path that cannot be written gave a traceback | crash or hang | `cli/test_careless_commands.py` |
| [I30](I30.md) | A huge `decode --port` gave a traceback | crash or hang | `cli/test_careless_commands.py` |
| [IMPORT1](IMPORT1.md) | Servers that run FRR import as switches, and an IPv6 address in a hostfile loses its last group | wrong answer | `topology/test_containerlab.py`, `api/repair/test_host_names.py` |
| [K3](K3.md) | While spines keep changing, no alert is written anywhere | lost page | `lab/sim/test_changing_topology.py` |
| [K4](K4.md) | An exception that one suspect always raises holds every page of its cell | lost page | `lab/sim/test_failing_trials.py` |
| [K5](K5.md) | One machine's clock ends a maintenance early, or holds pages back after it | late or missed | `ledger/test_countdown.py` |
| [K6](K6.md) | Two machines' clocks decide whether a page is held back, or an all-clear repeated | late or missed | `notify/test_distinct_pages.py` |
| [K7](K7.md) | One switch's refused events delay every other's at a webhook | late or missed | `notify/test_refused_switch.py` |
| [K14](K14.md) | Expired maintenance stays for ever, and is parsed every second | other | `ledger/test_countdown.py` |
| [K16](K16.md) | Among many faults, a sound leaf is paged as a black hole, and an alert lists others' probes | wrong answer | `lab/sim/test_old_leads.py` |
| [KEEP1](KEEP1.md) | Ending one port's maintenance ends its whole server's | lost data | `api/repair/test_ending_at_a_node.py` |
| [KEEP2](KEEP2.md) | The maintenance of over 1,350 parts cannot be ended at once | other | `api/repair/test_ending_at_a_node.py` |
| [KEEP3](KEEP3.md) | Two clusters with one archive delete each other's outcomes | lost data | `ledger/archive/test_shared_archive.py` |
| [KEEP4](KEEP4.md) | `mirror-config --out` replaces a link, and loses a file's mode | other | `cli/test_switches.py` |
| [KEEP5](KEEP5.md) | Two steps are compiled on duty | late or missed | `cli/test_warm_up.py` |
| [KIND1](KIND1.md) | Heavy outages that only sprayed probes had met were called a black hole | wrong answer | `lab/sim/test_kinds.py` |
| [L1](L1.md) | Every border is paged for a prober's own loss | wrong answer | `lab/sim/test_lone_prober.py` |
| [L2](L2.md) | A sound leaf is paged above ToRs that police IP-in-IP | wrong answer | `localizer/test_policed_neighbours.py` |
| [L3](L3.md) | Acknowledging a warning can cancel its page for good | late or missed | `localizer/test_rise_to_critical.py` |
| [L4](L4.md) | A suspect ToR gets 1,400 probes a second where 4,800 fit | late or missed | `localizer/test_crowding.py` |
| [L5](L5.md) | The localizer's core is full in the audit | late or missed | `localizer/test_crowding.py` |
| [L6](L6.md) | One pod's suspects take every place for a trial | late or missed | `localizer/test_crowding.py` |
| [L7](L7.md) | One rack's burst of losses makes quiet faults slow to be suspected everywhere | late or missed | `localizer/test_crowding.py` |
| [L8](L8.md) | A localizer that takes over loses what was known | late or missed | `lab/sim/test_double_takeover.py`, `localizer/test_crowding.py` |
| [L9](L9.md) | A ToR that drops replies with their copies is cleared by probes that cannot show it | late or missed | `localizer/test_crowding.py` |
| [L10](L10.md) | A localizer stalls for 2.4 s to compile code while on duty | late or missed | `localizer/test_crowding.py` |
| [L11](L11.md) | A host that has just been switched on is called silent | wrong answer | `localizer/test_crowding.py` |
| [L12](L12.md) | Flapping 50% loss is called a black hole | wrong answer | `lab/sim/test_simulation.py` |
| [L14](L14.md) | A dead ToR that was taken to police IP-in-IP is never alerted | late or missed | `lab/sim/test_unseen_deaths.py` |
| [L18](L18.md) | "In one class alone" is said wrongly | wrong answer | `localizer/test_what_is_said.py` |
| [L19](L19.md) | A switch that has been switched off is paged | wrong answer | `lab/sim/test_sound_switches.py`, `localizer/test_loud_neighbours.py`, `lab/sim/test_dead_twins.py` |
| [L20](L20.md) | A false `link_shut` | wrong answer | `localizer/test_notices.py` |
| [L21](L21.md) | A prober's counter fell without a restart | wrong answer | `api/test_counters_at_takeover.py` |
| [L22](L22.md) | No `hosts_silent` for a dead rack | late or missed | `lab/sim/test_what_is_told.py` |
| [L23](L23.md) | No `hosts_off` or `hosts_silent` for a rack while nodes fail | late or missed | `lab/sim/test_what_is_told.py` |
| [L24](L24.md) | A 0.1% black hole goes to and fro between `loss` and `blackhole` | wrong answer | `localizer/test_black_holes.py` |
| [LABEL1](LABEL1.md) | `labels import` removes labels and exits 0 when names carry a domain | lost data | `notify/test_repair_desk.py`, `api/repair/test_host_names.py`, `cli/test_label_tables.py` |
| [LEAK1](LEAK1.md) | `mirror-config` binds the operator's SONiC mirror table to more ports | leak | `cli/test_switches.py` |
| [LEAK2](LEAK2.md) | On EOS, `mirror-config` opens ways past the operator's ACLs | leak | `cli/test_switches.py` |
| [LEAK3](LEAK3.md) | A revoked token stays valid if the configuration's file is a link that is switched | wrong answer | `security/test_switched_folder.py` |
| [LEAK4](LEAK4.md) | On EOS, the guard on a port or subinterface can hide the operator's ACL on the other | leak | `cli/test_switches.py` |
| [LIFE1](LIFE1.md) | A second fault's end gives an all-clear for a first that no probe can meet | wrong answer | `lab/sim/test_open_faults.py` |
| [LIFE2](LIFE2.md) | After a paged uplink is shut, congestion pages for the sound one | wrong answer | `lab/sim/test_beside_a_shut_link.py` |
| [LIFE3](LIFE3.md) | Without IP-in-IP, congestion gives a lasting black hole its all-clear | wrong answer | `lab/sim/test_open_faults.py` |
| [LIFE5](LIFE5.md) | Beside a shut link, a mended link never leaves the alert | wrong answer | `lab/sim/test_unmet_faults.py` |
| [LIFE6](LIFE6.md) | Beside a leaf with a silent mirror, a ToR's alert is narrowed to one link and then resolved | wrong answer | `localizer/test_links_beside.py`, `lab/sim/test_beside_a_dark_leaf.py` |
| [LOUD1](LOUD1.md) | With two classes of traffic, a ToR from which nothing leaves is often not paged | late or missed | `lab/sim/test_heavy_loss.py`, `lab/sim/test_stopped_tors.py` |
| [LOUD2](LOUD2.md) | Outages at a ToR are taken for its policer of IP-in-IP and its hosts | late or missed | `lab/sim/test_heavy_loss.py` |
| [LOUD3](LOUD3.md) | A ToR that eats all on one uplink is taken for switched off | late or missed | `localizer/test_avoided_switches.py`, `lab/sim/test_heavy_loss_on_links.py` |
| [LOUD4](LOUD4.md) | Outages that eat loopbacks across a spine are taken for a policer, or for links that flap | late or missed | `lab/sim/test_heavy_loss.py` |
| [LOUD5](LOUD5.md) | A quiet fault further on keeps outages from being told from a deep queue | late or missed | `lab/sim/test_heavy_loss.py` |
| [LOUD6](LOUD6.md) | Loss across a spine from only one link is never proved | late or missed | `lab/sim/test_heavy_loss.py` |
| [LOUD7](LOUD7.md) | A ToR that drops all large packets on their way up is not paged if it also polices IP-in-IP | late or missed | `lab/sim/test_heavy_loss.py` |
| [LOUD9](LOUD9.md) | A chip with two ports is not paged, since a fault on each link fits as well | late or missed | `localizer/test_own_links.py` |
| [LOUD13](LOUD13.md) | A ToR that eats all but the smallest packets on their way up is taken for links that flap | late or missed | `lab/sim/test_heavy_loss_on_links.py` |
| [LOUD14](LOUD14.md) | Late copies put off the page for a dead ToR without IP-in-IP | late or missed | `lab/sim/test_stopped_tors.py` |
| [LOUD15](LOUD15.md) | Without IP-in-IP, a spine that eats all replies is not paged | late or missed | `lab/sim/test_heavy_loss_on_links.py` |
| [M1](M1.md) | A line chip that drops on both of its sides is never alerted | late or missed | `localizer/test_loud_faults.py`, `lab/sim/test_simulation.py` |
| [M2](M2.md) | Sound ToRs read `partial` for ten seconds beside a dead border | late or missed | `lab/sim/test_total_loss.py`, `lab/sim/test_simulation.py` |
| [M3](M3.md) | A switch that drops all that leaves by one side is never alerted | late or missed | `lab/sim/test_total_loss.py` |
| [M4](M4.md) | A ToR that drops all from above, or all that goes up with its copies, is never alerted | late or missed | `lab/sim/test_total_loss.py` |
| [M5](M5.md) | 80% loss, with the copies, on a spine with two uplinks is never alerted | late or missed | `localizer/test_loud_faults.py` |
| [M6](M6.md) | A ToR without egress copies that drops 0.1% with its copies is never alerted while no host answers | late or missed | `lab/sim/test_total_loss.py` |
| [M7](M7.md) | A ToR that drops only large packets is updated to `down` | wrong answer | `localizer/test_what_is_said.py` |
| [M8](M8.md) | A switch with two links on a side loses to a fault on each link | late or missed | `localizer/test_loud_faults.py` |
| [M9](M9.md) | Outages on the way into a ToR without egress copies are never alerted | late or missed | `localizer/test_loud_faults.py` |
| [M10](M10.md) | An uplink that eats everything going out reads as shut | late or missed | `localizer/test_loud_faults.py` |
| [M11](M11.md) | A bad link is alerted as its chip, and stays so | wrong answer | `localizer/test_loud_faults.py` |
| [N1](N1.md) | The demo's test fails now and then while it waits for the nodes to end | other | `api/test_demo.py` |
| [N2](N2.md) | A drill ends in a traceback in place of its verdict | crash or hang | `lab/checks/test_checks.py` |
| [N3](N3.md) | At full size the localizer falls behind, and nearly half of the faults are late | late or missed | `localizer/test_stalled_rack_lossy_mirror.py` |
| [N10](N10.md) | A ToR that stops ending IP-in-IP as its hosts stall is paged, though their late replies cross it | wrong answer | `lab/sim/test_sound_switches.py` |
| [N11](N11.md) | A border with a tight IP-in-IP policer is paged for the loopbacks that it polices | wrong answer | `localizer/test_loud_neighbours.py` |
| [N20](N20.md) | A dead ToR is never alerted where the switches above it end no IP-in-IP | late or missed | `lab/sim/test_unseen_deaths.py` |
| [N21](N21.md) | While work is short, a loud fault waits behind the neighbours that it makes suspects of | late or missed | `localizer/test_bounded_work.py` |
| [N22](N22.md) | A prober's link is a stronger rival than it should be | late or missed | `localizer/test_loud_faults.py` |
| [N23](N23.md) | Most of what enters a ToR without egress copies is lost, and it is never alerted | late or missed | `localizer/test_loud_faults.py` |
| [N24](N24.md) | Two lossy links into one ToR are alerted late | late or missed | `localizer/test_loud_faults.py` |
| [N25](N25.md) | A switch's loss is put on one link if its other neighbour on that side has no mirror | wrong answer | `lab/sim/test_simulation.py` |
| [N27](N27.md) | Without IP-in-IP, a leaf that cuts off its whole pod is not alerted | late or missed | `lab/sim/test_total_loss.py` |
| [N40](N40.md) | A sweep left out the runs that did not end | other | `lab/test_sweep.py` |
| [N41](N41.md) | The checker wanted stalled hosts to delay probes that never reached them | other | `lab/checks/test_checks.py` |
| [N80](N80.md) | A switch that drops nearly all large packets is first alerted as `down` | wrong answer | `localizer/test_what_is_said.py` |
| [N81](N81.md) | Corruption on one link is put on its whole switch | wrong answer | `lab/sim/test_cut_seeds.py` |
| [N82](N82.md) | A link that has just been shut pages, beside quiet loss at one of its ends | wrong answer | `lab/sim/test_cut_seeds.py`, `localizer/test_loud_neighbours.py` |
| [N90](N90.md) | The leading localizer compiles the control for loud neighbours at its first fault, and is blind meanwhile | late or missed | `cli/test_warm_up.py` |
| [N91](N91.md) | Readers of the history make a reader that keeps up get its outcomes late | late or missed | `api/test_turns.py` |
| [N92](N92.md) | A mistake in a command's arguments is answered with a box of several lines | other | `cli/test_careless_commands.py` |
| [N93](N93.md) | One damaged disk needs a person, if all stores stopped and its log is the longest | crash or hang | `ledger/store/test_one_damaged_disk.py` |
| [N94](N94.md) | Under a probe budget, loss far above a switch's floor is alerted late or never | late or missed | `lab/sim/test_probe_budget.py` |
| [N95](N95.md) | A busy host is called silent just after its prober fails | wrong answer | `lab/sim/test_busy_hosts_at_a_failover.py` |
| [N96](N96.md) | A link's alert gives the wrong direction | wrong answer | `localizer/test_what_is_said.py` |
| [N97](N97.md) | While api nodes are cut off in turn, the other one is at times blind | late or missed | `ledger/test_slow_ledger.py`, `ledger/test_kept_connections.py` |
| [N100](N100.md) | One flipped bit in one store empties the archive, or ends probing or the feeds for good | lost data | `ledger/test_damaged_numbers.py` |
| [N101](N101.md) | A reader or an archiver that is behind on large seals never catches up | crash or hang | `ledger/test_passing_trouble.py` |
| [N102](N102.md) | `check` refuses api nodes that listen alike on different machines | other | `cli/test_careless_commands.py` |
| [N103](N103.md) | The sound leader dies during a join, and the damaged store is copied to all three disks | lost data | `ledger/store/test_spreading_damage.py` |
| [N104](N104.md) | After an outage, a webhook that knows only alerts gets them late or never | late or missed | `notify/test_after_a_loss.py` |
| [N111](N111.md) | A ToR that no loopback visits is paged as down while it still forwards | wrong answer | `lab/sim/test_look_alikes.py` |
| [N112](N112.md) | A ToR whose mirror and IP-in-IP stop together is paged above stalled hosts | wrong answer | `lab/sim/test_look_alikes.py` |
| [N113](N113.md) | Two links that flap, or one above hosts that drop much, still page | wrong answer | `lab/sim/test_look_alikes.py` |
| [N114](N114.md) | A faulty leaf gets an all-clear once all its links downwards are shut | wrong answer | `lab/sim/test_look_alikes.py` |
| [N120](N120.md) | A black hole or outages at a ToR's host ports are never alerted while its hosts are stalled | late or missed | `lab/sim/test_stalled_hosts.py`, `analyzer/test_evidence.py` |
| [N122](N122.md) | A ToR that eats everything for its hosts is taken for a rack that is off | late or missed | `lab/sim/test_simulation.py`, `lab/sim/test_two_causes_or_one.py` |
| [N130](N130.md) | The advice can be to give up the sound store and go on from the damaged one | wrong answer | `ledger/store/test_store_rules.py` |
| [N131](N131.md) | A line chip that drops everything and its copies is missed, and sound leaves are paged | wrong answer | `lab/sim/test_cut_seeds.py` |
| [N132](N132.md) | Congestion on a leaf's link to a stalled rack pages as loss | wrong answer | `localizer/test_like_for_like.py` |
| [N133](N133.md) | A true alert lists probes that its switch did not drop | wrong answer | `lab/sim/test_no_ip_in_ip.py` |
| [N134](N134.md) | A sound spine gets a warning beside quiet loss at a leaf below it | wrong answer | `localizer/test_loud_neighbours.py` |
| [N135](N135.md) | A ToR that eats some of its hosts' replies reads healthy for a moment after their stall | wrong answer | `lab/sim/test_cut_seeds.py` |
| [N200](N200.md) | In a fabric of two levels, racks that are switched off page | wrong answer | `lab/sim/test_sound_switches.py` |
| [N201](N201.md) | A switch that comes back dead is paged late, or its sound neighbours first | wrong answer | `lab/sim/test_back_but_dead.py` |
| [N202](N202.md) | A chip that drops all between two pods is taken for a link that flaps | late or missed | `lab/sim/test_sound_switches.py` |
| [N220](N220.md) | One ToR without IP-in-IP leaves its pod's leaves untried | late or missed | `lab/sim/test_working_day.py` |
| [N221](N221.md) | What a ToR eats on the way to its hosts is put on the way home | late or missed | `lab/sim/test_working_day.py` |
| [N222](N222.md) | What a policer took when it was first met hides a quiet fault | late or missed | `lab/sim/test_working_day.py` |
| [N223](N223.md) | Outages across a switch are taken for links that flap | late or missed | `lab/sim/test_working_day.py` |
| [N224](N224.md) | A link that is shut holds back the alert for a black hole two hops away | late or missed | `lab/sim/test_working_day.py` |
| [N225](N225.md) | A trial looks elsewhere, or ends, while the baseline shows its switch's fault | late or missed | `localizer/test_search.py` |
| [N226](N226.md) | Bit errors that are due a page are settled as a warning | late or missed | `localizer/test_search.py` |
| [N227](N227.md) | A ToR that drops all that leaves it, on and off, is alerted late or never | late or missed | `lab/sim/test_working_day.py` |
| [N229](N229.md) | An early alert lists probes that were not its switch's | wrong answer | `localizer/test_what_is_said.py` |
| [N240](N240.md) | A ToR that loses on its last hop reads healthy for seconds after its hosts' stall | wrong answer | `lab/sim/test_cut_seeds.py` |
| [N241](N241.md) | A warning is said again, for a new kind, while its fault is overdue for a page | wrong answer | `localizer/test_rise_to_critical.py` |
| [N242](N242.md) | A link's alert says `down` for loss on the way up, or across | wrong answer | `localizer/test_what_is_said.py` |
| [N243](N243.md) | A bad link waits for a test that it does not need, and is then put on its whole switch | wrong answer | `localizer/test_what_is_said.py` |
| [N244](N244.md) | A ToR's rate takes in what its hosts drop | wrong answer | `localizer/test_what_is_said.py` |
| [N245](N245.md) | A loud black hole is called `loss` | wrong answer | `localizer/test_what_is_said.py` |
| [N246](N246.md) | A chip's alert goes to and fro between the chip and the whole switch | wrong answer | `localizer/test_rise_to_critical.py` |
| [N247](N247.md) | An update can list the probes of a switch's earlier alert | wrong answer | `localizer/test_rise_to_critical.py` |
| [N248](N248.md) | A sound ToR is paged for two faults in its two leaves | wrong answer | `lab/sim/test_claims.py` |
| [N249](N249.md) | A switch reads healthy though its link loses 20%, and no alert names that link | wrong answer | `lab/sim/test_hidden_faults.py` |
| [N250](N250.md) | An alert for total loss goes to and fro between `loss` and `blackhole` | wrong answer | `localizer/test_rise_to_critical.py` |
| [N251](N251.md) | A switch that passes probes is called down | wrong answer | `localizer/test_what_is_said.py` |
| [N252](N252.md) | A false `link_shut` as a ToR that lost everything recovers | wrong answer | `localizer/test_notices.py` |
| [N253](N253.md) | The fit's odds are 0.01 too high for a loss that is hardly above background | other | `localizer/test_fit.py` |
| [N260](N260.md) | A page's first rate is several times too high, and is not put right | wrong answer | `localizer/test_rise_to_critical.py` |
| [N280](N280.md) | A damaged leader's snapshot goes to a store that was paused, and the two outvote the sound one | lost data | `ledger/store/test_spreading_damage.py` |
| [N281](N281.md) | A plain request that waits at a cut-off api node undoes later changes | lost data | `api/test_undated_requests.py` |
| [N282](N282.md) | An api node that is stopped tells waiting readers that they have caught up | wrong answer | `api/test_cut_off_node.py` |
| [N283](N283.md) | A restore that was overtaken while its store was down is used later | lost data | `ledger/store/test_restore_races.py` |
| [N284](N284.md) | Stores that are started on new addresses stand still, and refuse the restore that they need | crash or hang | `ledger/store/test_restore_races.py` |
| [N285](N285.md) | After a restore, files that were dropped for their age are reported as lost | wrong answer | `ledger/archive/test_retention.py` |
| [N286](N286.md) | A restore fails now and then, because another process has taken a port that it picked | other | `ledger/store/test_hidden_ports.py` |
| [N287](N287.md) | On an existing etcd that does not compact, probing stops for good after some hours | crash or hang | `ledger/store/test_own_etcd.py` |
| [N288](N288.md) | A restore on a disk that is short of room blames the backup, and leaves files that stop probing | other | `ledger/store/test_restore_races.py` |
| [N289](N289.md) | Stores that are merely slow are given up, again and again | late or missed | `ledger/test_slow_ledger.py` |
| [N290](N290.md) | Two backups to one name spoil each other | lost data | `ledger/store/test_restore_races.py` |
| [N300](N300.md) | A change of topology gives the all-clear for a bad link that is shut | wrong answer | `localizer/test_new_topology.py` |
| [N301](N301.md) | A dead switch is never alerted once the topology has changed | late or missed | `localizer/test_new_topology.py` |
| [N302](N302.md) | A bad link's alert is resolved when its far end is switched off | wrong answer | `lab/sim/test_alert_life.py` |
| [N303](N303.md) | A machine that missed a change of topology starts a second cluster | wrong answer | `topology/test_two_topologies.py` |
| [N304](N304.md) | One bad link pages from both ends in the same instant | wrong answer | `localizer/test_explained_alert.py`, `ledger/test_late_writes.py` |
| [N305](N305.md) | A webhook that knows only alerts is said to be failing, and that pages | wrong answer | `notify/test_after_a_loss.py` |
| [N306](N306.md) | A restart of Alertmanager pages `HopsightBlind` while one api node is cut off | wrong answer | `notify/test_restarted_peer.py` |
| [N307](N307.md) | `alerts --follow` leaves out a second notice of one kind at one switch | wrong answer | `api/test_terminal.py` |
| [N308](N308.md) | The console takes the keyboard from a note when its alert moves up | other | `api/web/test_pages.py` |
| [N309](N309.md) | While S3 hangs, a few traces block the metrics and the alert feed | crash or hang | `ledger/archive/test_hung_archive.py` |
| [N310](N310.md) | A topology without one prober is refused by running nodes, and taken by one that restarts | late or missed | `topology/test_reload_failures.py` |
| [N311](N311.md) | An analyzer that is cut off from the other nodes alone keeps its share of the copies | late or missed | `analyzer/test_solitude.py` |
| [N312](N312.md) | A prober whose links to the fabric are cut keeps its racks | late or missed | `lab/sim/test_partial_cuts.py` |
| [N313](N313.md) | A localizer that cannot reach one prober stays in charge | late or missed | `lab/sim/test_partial_cuts.py` |
| [N314](N314.md) | Just after maintenance is confirmed, the switch's neighbour can still be paged for their link | wrong answer | `ledger/test_late_writes.py` |
| [N315](N315.md) | A revoked token works on if the configuration is in a linked folder that was switched | security | `security/test_switched_folder.py` |
| [N316](N316.md) | While probing is stopped, the `blind` notice blames the mirrors | wrong answer | `localizer/test_notices.py` |
| [N317](N317.md) | `HopsightBlind` pages after 8 s of blindness, and not 12 | wrong answer | `notify/test_restarted_peer.py` |
| [N318](N318.md) | In single seconds the fleet gets more probes than `probing.budget` | other | `lab/sim/test_probe_budget.py`, `prober/test_followup.py` |
| [N319](N319.md) | Two groups of nodes that reach the ledger but not each other both work | wrong answer | `cluster/test_split.py` |
| [N320](N320.md) | A sound prober stands down again and again while its racks are off | late or missed | `lab/sim/test_partial_cuts.py` |
| [N321](N321.md) | A mended link's alert stays open if its far end has lost its mirror and ends no IP-in-IP | wrong answer | `lab/sim/test_alert_life.py` |
| [N322](N322.md) | A store that is killed as its restore begins to serve throws the restore away | crash or hang | `ledger/store/test_restore_races.py` |
| [N323](N323.md) | An etcd that hangs on a damaged database keeps the two sound stores out for minutes | late or missed | `ledger/store/test_one_damaged_disk.py` |
| [N324](N324.md) | Alerts are resolved while no copy arrives | wrong answer | `lab/sim/test_alert_life.py` |
| [N325](N325.md) | On new seeds, two sound switches are named and two faulty ones read healthy | wrong answer | `lab/sim/test_claims.py`, `lab/sim/test_on_some_seeds.py` |
| [N330](N330.md) | A switch reads healthy just after its maintenance is confirmed | wrong answer | `api/test_coverage_at_once.py` |
| [N331](N331.md) | A switch is not yet faulty at one api node when a reader already has its alert | wrong answer | `api/test_coverage_at_once.py` |
| [N332](N332.md) | `HopsightBlind` does not keep to its 12 s | other | `notify/test_restarted_peer.py` |
| [N333](N333.md) | Behind the lab's relay, the cluster does not come back after 17 s without a quorum | late or missed | `ledger/test_slow_ledger.py`, `ledger/test_kept_connections.py` |
| [N334](N334.md) | A busy host is called silent just after the stores had no quorum | wrong answer | `lab/sim/test_busy_hosts_at_a_failover.py` |
| [N350](N350.md) | Loss at a ToR with no mirror gets no notice if its trial begins again | late or missed | `localizer/test_notices.py` |
| [N351](N351.md) | An alert is updated to a rate that its fault never had, just after the fault ends | wrong answer | `localizer/test_rise_to_critical.py` |
| [N352](N352.md) | A leaf's alert goes to and fro between two bad links | wrong answer | `lab/sim/test_simulation.py` |
| [N353](N353.md) | Leaves are paged for a border's losses just after the spines' mirrors mend | wrong answer | `lab/sim/test_sound_switches.py` |
| [N354](N354.md) | A ToR without IP-in-IP that drops everything on one uplink is never alerted | late or missed | `lab/sim/test_no_ip_in_ip.py` |
| [N355](N355.md) | A leaf is paged when its last spine dies just as its own mirror stops | wrong answer | `lab/sim/test_sound_switches.py` |
| [N400](N400.md) | A sound spine is paged for a leaf's fault, because its twin once had a loud one | wrong answer | `localizer/test_loud_neighbours.py`, `localizer/test_all_clear.py` |
| [N401](N401.md) | A sound spine gets a warning from two losses that stand for a loud border's | wrong answer | `localizer/test_loud_neighbours.py` |
| [N402](N402.md) | A ToR that eats replies reads healthy while a prober loses probes | wrong answer | `localizer/test_healthy.py` |
| [N403](N403.md) | A ToR that loses in bursts reads healthy on lucky marked probes, against its unmarked ones | wrong answer | `localizer/test_healthy.py` |
| [N404](N404.md) | A mended leaf's alert is held open by its ToRs' policers | wrong answer | `localizer/test_all_clear.py` |
| [N405](N405.md) | A congestion warning stays open for 77 s behind a policed mirror | wrong answer | `localizer/test_all_clear.py` |
| [N406](N406.md) | A loud black hole is called loss beside policers | wrong answer | `localizer/test_black_holes.py` |
| [N407](N407.md) | The alert for a host's port resolves once that host is switched off | wrong answer | `lab/sim/test_alert_life.py` |
| [N408](N408.md) | A black hole is called loss because of repeats that something else took | wrong answer | `localizer/test_black_holes.py` |
| [N409](N409.md) | A mended switch's alert is held open by a neighbour's new fault | wrong answer | `localizer/test_all_clear.py` |
| [N410](N410.md) | A sound spine is paged for a leaf's fault, on losses whose egress copies went missing | wrong answer | `localizer/test_loud_neighbours.py` |
| [N411](N411.md) | A ToR that drops all on and off is paged for 0.04%, with probes that it did not drop | wrong answer | `localizer/test_what_is_said.py` |
| [N420](N420.md) | A dead ToR below a dead spine is paged as a black hole on one link | wrong answer | `lab/sim/test_side_by_side.py` |
| [N421](N421.md) | An open alert moves to a link whose far end is in maintenance | wrong answer | `lab/sim/test_side_by_side.py` |
| [N422](N422.md) | Sound top switches are paged when every prober loses nearly all of its probes | wrong answer | `lab/sim/test_side_by_side.py` |
| [N423](N423.md) | The sound neighbours of a switch that the topology lacks are paged for its loss | wrong answer | `lab/sim/test_unlisted_switch.py` |
| [N424](N424.md) | A switch that was off beside its dead twin is paged when it is back | wrong answer | `lab/sim/test_side_by_side.py` |
| [N425](N425.md) | An alert's rate can still fall as its fault ends | wrong answer | `localizer/test_rise_to_critical.py` |
| [N426](N426.md) | Loud random loss is called a black hole | wrong answer | `localizer/test_black_holes.py` |
| [N427](N427.md) | A sound leaf is paged when a ToR with no working mirror has a dead uplink | wrong answer | `lab/sim/test_side_by_side.py` |
| [N428](N428.md) | A mended ToR's alert stays open while its leaf, in maintenance, loses on their link | wrong answer | `lab/sim/test_side_by_side.py` |
| [N440](N440.md) | A damaged store that restarts speaks against the sound one | lost data | `ledger/store/test_spreading_damage.py` |
| [N441](N441.md) | Stores whose disks were full never ask again for a damaged store's last entries | crash or hang | `ledger/store/test_one_damaged_disk.py` |
| [N442](N442.md) | One stuck read of the archive bars the files that are in memory too | late or missed | `ledger/archive/test_hung_archive.py` |
| [N443](N443.md) | A new topology moves a relative archive to the new release's folder | other | `security/test_switched_folder.py` |
| [N444](N444.md) | After the upgrade, old probes are put on the wrong hosts | wrong answer | `plan/test_rounds.py` |
| [N445](N445.md) | The upgrade resolves the alert of a bad link that is shut | wrong answer | `localizer/test_new_topology.py` |
| [N446](N446.md) | Stores with full disks are taken for damaged, and their guards crash | wrong answer | `ledger/test_passing_trouble.py` |
| [N447](N447.md) | A store whose disk hangs says that it is serving | crash or hang | `ledger/store/test_failing_disk.py` |
| [N448](N448.md) | A log that the disk cannot read ends its guard again and again | crash or hang | `ledger/store/test_failing_disk.py` |
| [N449](N449.md) | A damaged folder ends its store's guard again and again, and the ledger waits for a person | crash or hang | `ledger/store/test_damaged_folders.py` |
| [N450](N450.md) | No backup can be made while the first store's disk hangs | other | `ledger/store/test_failing_disk.py` |
| [N451](N451.md) | A disk that fails while a guard reads its log or database ends the guard | crash or hang | `ledger/store/test_failing_disk.py` |
| [N452](N452.md) | A store that was given up comes back with its etcd running, and overwrites the new ledger | lost data | `ledger/store/test_given_up_but_running.py` |
| [N453](N453.md) | A store that was cut off during a restore never rejoins, and reads as up | crash or hang | `ledger/store/test_given_up_but_running.py` |
| [N454](N454.md) | The stores do not go on while one that was given up is paused or hung | crash or hang | `ledger/store/test_given_up_but_running.py` |
| [N455](N455.md) | On a starved machine the only sound store is taken for damaged | wrong answer | `ledger/store/test_slow_start.py` |
| [N456](N456.md) | `query` says that outcomes are lost when they have only expired | wrong answer | `ledger/archive/test_retention.py` |
| [N457](N457.md) | Holes whose files were put back close only one at a time | other | `ledger/archive/test_archive_loss.py` |
| [N458](N458.md) | A restore fails if its store's peer address is taken for a moment | other | `ledger/store/test_restore_races.py` |
| [N459](N459.md) | A paused api node repeats `ledger.recovered` after later alerts | wrong answer | `notify/test_late_news.py` |
| [N460](N460.md) | A switch whose mirror is overrun is never named, however much it loses | late or missed | `localizer/test_uncopied.py`, `lab/sim/test_policed_fabrics.py` |
| [N461](N461.md) | A trial wastes the few copies that a policer allows | late or missed | `localizer/test_policed_mirrors.py`, `localizer/test_uncopied.py` |
| [N462](N462.md) | East-west corruption is said to be on the way down | wrong answer | `localizer/test_uncopied.py` |
| [N463](N463.md) | Loss of 0.02% pages if it takes its copies too and its switch's mirror has gaps | wrong answer | `lab/sim/test_mirror_gaps.py`, `localizer/test_mirror_gaps.py` |
| [N481](N481.md) | A ToR without egress copies is not alerted while one of its two uplinks is shut | late or missed | `lab/sim/test_two_causes_or_one.py` |
| [N482](N482.md) | Without IP-in-IP, a switch that eats most packets one way is called down | wrong answer | `lab/sim/test_two_causes_or_one.py` |
| [N500](N500.md) | The drill takes two congested ToRs for the two ends of one link | other | `lab/checks/test_checks.py` |
| [N501](N501.md) | A webhook that answers 500 to everything for 30 s loses `alert.firing` | lost data | `notify/test_lost_pages.py` |
| [N502](N502.md) | `HopsightReceiverFailing` stays silent for a receiver that answers 500, or while one api node is cut off | late or missed | `notify/test_lost_pages.py` |
| [N503](N503.md) | A request that waited behind a thousand connections at a paused api node undoes later changes | wrong answer | `api/test_given_up_requests.py` |
| [N504](N504.md) | A resolved alert pages again if one api node has a slow path to Alertmanager | wrong answer | `notify/test_lost_pages.py` |
| [N505](N505.md) | A webhook that is newer than the backup is not told of a restore | lost data | `notify/test_after_a_loss.py` |
| [N506](N506.md) | A missing archive file from between a backup and its restore is not told | lost data | `ledger/archive/test_archive_loss.py` |
| [N507](N507.md) | An alert for corruption is resolved when its switch's mirror stops | wrong answer | `lab/sim/test_alert_life.py` |
| [N508](N508.md) | An alert is resolved when its ToR's hosts are taken out of the topology | wrong answer | `topology/test_reload.py` |
| [N509](N509.md) | A prober that is cut off from only some nodes leaves racks unprobed | late or missed | `prober/test_whole_probers.py` |
| [N510](N510.md) | After a restore, `query` gives other outcomes for probes that it had already reported | wrong answer | `ledger/test_going_back.py` |
| [N511](N511.md) | Under a small probe budget, busy hosts are called silent | wrong answer | `lab/sim/test_probe_budget.py`, `lab/sim/test_busy_hosts_at_a_failover.py` |
| [N512](N512.md) | A request that offers HTTP/2 is served without its body | other | `api/test_strangers.py` |
| [N513](N513.md) | An archive file with a damaged inode stops the feed, every query and retention | crash or hang | `ledger/archive/test_archive_loss.py` |
| [N514](N514.md) | The alert of a shut link ends as if mended when the link leaves the topology, or its far end is renamed | wrong answer | `localizer/test_new_topology.py` |
| [N515](N515.md) | An analyzer that reaches the probers and the ledger, but no other analyzer, keeps its share of the copies | late or missed | `cluster/test_split.py` |
| [N518](N518.md) | One rejected event blocks a webhook that is limited in rate | lost data | `notify/test_awkward_receivers.py` |
| [N519](N519.md) | A webhook that is down with slow 500s loses `alert.firing` | lost data | `notify/test_awkward_receivers.py` |
| [N520](N520.md) | After a short outage, a webhook that once rejected an event is called failing for good | wrong answer | `notify/test_awkward_receivers.py` |
| [N521](N521.md) | With a slow Alertmanager, `HopsightBlind` pages while one api node sees, or again once it is over | wrong answer | `notify/test_restarted_peer.py` |
| [N522](N522.md) | An offer of HTTP/2 on a connection that closes loses the request's body | other | `api/test_strangers.py` |
| [N523](N523.md) | `hopsight query` prints odd values wrongly, or ends in a traceback | other | `api/test_sql_answers.py` |
| [N524](N524.md) | A webhook that is slow to connect to gets one event over and over, and no later one | lost data | `notify/test_lost_pages.py` |
| [N525](N525.md) | A webhook that answers 500 for 45 s around a loss of writes keeps the lost alert open for ever | lost data | `notify/test_awkward_receivers.py` |
| [N526](N526.md) | A ToR's dead uplink is never alerted if the leaf at its far end has no IP-in-IP | late or missed | `lab/sim/test_no_ip_in_ip.py` |
| [N529](N529.md) | Two histories get the same generation, and the one that was given up comes back | lost data | `ledger/store/test_store_rules.py` |
| [N530](N530.md) | A black-holed uplink's alert resolves once its leaf has no IP-in-IP and the ToR's mirror stops | wrong answer | `localizer/test_all_clear.py`, `lab/sim/test_unplaced_loss.py` |
| [N531](N531.md) | Without IP-in-IP, a dead spine that comes back as a black hole gets an all-clear | wrong answer | `lab/sim/test_unplaced_loss.py` |
| [N533](N533.md) | After a border dies, nearly every ToR reads `partial` for longer than it need | other | `lab/sim/test_simulation.py`, `localizer/test_healthy.py`, `localizer/test_bounded_work.py` |
| [N534](N534.md) | The leading localizer's memory keeps growing among many faults | other | `localizer/test_memory.py` |
| [N535](N535.md) | Time without probes makes an all-clear later than 60 s | other | `localizer/test_crowding.py` |
| [N536](N536.md) | Without IP-in-IP, a dead spine that comes back as a black hole for what goes up gets an all-clear | wrong answer | `lab/sim/test_unplaced_loss.py` |
| [N537](N537.md) | A capture that overflows is sent more copies | other | `localizer/test_healthy.py` |
| [N538](N538.md) | A flapping fault gets an all-clear if one of its spells falls in a gap of hopsight's own | wrong answer | `lab/sim/test_failures.py`, `localizer/test_all_clear.py` |
| [N539](N539.md) | A quiet second fault makes a dead link's page read thirty times milder | wrong answer | `lab/sim/test_two_faults.py` |
| [N540](N540.md) | A damaged folder of marks stops the archive, and no cure is named | crash or hang | `ledger/test_damaged_day.py` |
| [N542](N542.md) | Stalled hosts beside an overflowing capture start a mended leaf's clean spell again | other | `lab/sim/test_overflowing_capture.py` |
| [N543](N543.md) | The demo without root blames a prober's NIC for what its lab dropped | wrong answer | `lab/network/test_processes.py`, `lab/network/test_gateway.py` |
| [N544](N544.md) | A ToR that drops all for its hosts one second in four reads healthy | late or missed | `lab/sim/test_flapping_last_hop.py`, `lab/sim/test_same_packets.py` |
| [N546](N546.md) | After a restart of everything, a few switches read healthy after 2.7 s of probes, not 3 | other | `localizer/test_healthy.py` |
| [N547](N547.md) | The cluster says `ready` while an analyzer's start still leaves lost probes undecided | other | `analyzer/test_waiting.py`, `api/test_api.py` |
| [N548](N548.md) | An api node that has just answered `stale` says that it is not, and makes the next request wait again | other | `api/test_lost_ledger.py` |
| [N549](N549.md) | A webhook's page that was set aside is not tried again while another switch's hopeless events take its turn | late or missed | `notify/test_awkward_receivers.py` |
| [N550](N550.md) | Very short outages that come many times a second are called a black hole | wrong answer | `localizer/test_black_holes.py`, `lab/sim/test_kinds.py` |
| [N551](N551.md) | A leaf that dies a second after two others of its pod are switched off is paged late or never | late or missed | `lab/sim/test_dead_twins.py` |
| [N552](N552.md) | A page never gets its turn behind its own switch's hopeless events, if their 500s are slow | late or missed | `notify/test_awkward_receivers.py` |
| [N553](N553.md) | A node that cannot reach a webhook keeps holding its events for 5 s while one is set aside | late or missed | `notify/test_awkward_receivers.py` |
| [N554](N554.md) | `trace` says `never sent` of a probe whose prober died before reporting it | wrong answer | `api/test_terminal.py` |
| [N555](N555.md) | `ack` and `maintenance start` crash for a user ID without a name | crash or hang | `api/test_terminal.py` |
| [N556](N556.md) | Short of CPU, a sound spine is paged for its link to a dead leaf | wrong answer | `localizer/test_loud_neighbours.py` |
| [N557](N557.md) | With one prober, two top switches that die together are not paged | late or missed | `lab/sim/test_dead_twins.py` |
| [N558](N558.md) | A ToR that dies while all the ToRs of its pod drop large packets is not paged | late or missed | `lab/sim/test_cut_off_pod.py` |
| [N559](N559.md) | A sound ToR is paged if it stops ending IP-in-IP just as its whole rack is switched off | wrong answer | `lab/sim/test_look_alikes.py` |
| [N560](N560.md) | An uplink that still loses large packets is resolved once its leaf ends no IP-in-IP | wrong answer | `lab/sim/test_alert_life.py` |
| [N561](N561.md) | A bad uplink that is named from its leaf is resolved once that leaf loses IP-in-IP and its mirror | wrong answer | `lab/sim/test_alert_life.py` |
| [N562](N562.md) | The alert of a dead link into a ToR goes to and fro between the link and the whole switch | wrong answer | `localizer/test_loud_faults.py` |
| [N570](N570.md) | A damaged day folder in the archive stops every query, and archiving too if it is today's | crash or hang | `ledger/test_damaged_day.py` |
| [N571](N571.md) | The commands always fail over a slow path | other | `api/test_far_and_refusing_nodes.py` |
| [N572](N572.md) | One api node that refuses a token stops the client, though another would answer | other | `api/test_far_and_refusing_nodes.py` |
| [N573](N573.md) | A blank line in `hopsight-restores` ends a restore with a traceback | crash or hang | `ledger/store/test_restores_file.py` |
| [N600](N600.md) | A stalled rack's ToR is named for replies that a border dropped | wrong answer | `analyzer/test_evidence.py`, `localizer/test_stalled_rack_lossy_mirror.py` |
| [N601](N601.md) | A spine that loses in short outages reads healthy on lucky marked probes | wrong answer | `localizer/test_healthy.py` |
| [N602](N602.md) | Both ends of a bad link read healthy while its alert is overdue | wrong answer | `localizer/test_healthy.py` |
| [N603](N603.md) | Quiet loss on the way to hosts that drop a fifth is paged only by luck | late or missed | `lab/sim/test_stalled_hosts.py` |
| [N604](N604.md) | Quiet random loss is called a black hole for flows that something else killed | wrong answer | `localizer/test_black_holes.py` |
| [N605](N605.md) | A ToR's loss on the way down is said to be on the way up, for replies that a spine ate | wrong answer | `localizer/test_what_is_said.py` |
| [N606](N606.md) | An alert for corruption lists probes that then died at dead ToRs | wrong answer | `localizer/test_what_is_said.py` |
| [N607](N607.md) | A leaf is paged for replies that one of its spines eats | wrong answer | `localizer/test_proof.py` |
| [N608](N608.md) | A ToR that eats one class of traffic is called down | wrong answer | `localizer/test_rise_to_critical.py` |
| [N609](N609.md) | A ToR that drops all but the smallest packets is said to lack IP-in-IP | wrong answer | `lab/sim/test_what_is_told.py` |
| [N610](N610.md) | A quiet black hole that begins together with other faults goes on being called loss | wrong answer | `localizer/test_black_holes.py` |
| [N620](N620.md) | A ToR's black hole gets an all-clear once its mirror stops | wrong answer | `lab/sim/test_unplaced_loss.py`, `localizer/test_all_clear.py` |
| [N621](N621.md) | A sound leaf is paged for one ToR's loss, amid what the pod's policers cut | wrong answer | `localizer/test_policed_neighbours.py` |
| [N622](N622.md) | A leaf that drops only what goes down is called `down` for good | wrong answer | `lab/sim/test_claims.py` |
| [N623](N623.md) | An alert for corruption turns into one for plain loss | wrong answer | `localizer/test_rise_to_critical.py` |
| [N624](N624.md) | Of two spines that die together, one is alerted late | late or missed | `lab/sim/test_dead_twins.py`, `lab/sim/test_sound_switches.py` |
| [N625](N625.md) | A true alert for a link is widened to its whole spine | wrong answer | `localizer/test_rise_to_critical.py` |
| [N626](N626.md) | A page's rate is lowered by the losses of congestion that began after its fault had ended | wrong answer | `lab/sim/test_claims.py` |
| [N640](N640.md) | A webhook that comes back from 500s between two requests can lose an event | lost data | `notify/test_awkward_receivers.py` |
| [N641](N641.md) | `restore-ledger` fails while the last store is paused or hung | crash or hang | `ledger/store/test_given_up_but_running.py` |
| [N642](N642.md) | With a proxy in the environment, `restore-ledger` fails and blames the backup | crash or hang | `ledger/store/test_given_up_but_running.py` |
| [N643](N643.md) | Once a lost store's name no longer resolves, giving up two stores never brings the ledger back | crash or hang | `ledger/store/test_given_up_but_running.py` |
| [N644](N644.md) | A store that was given up cannot get a new address, if the others start before it | crash or hang | `ledger/store/test_given_up_but_running.py` |
| [N670](N670.md) | With ERSPAN I, a ToR that still loses on its way to its hosts is resolved once they stall or go down | wrong answer | `lab/sim/test_clear_under_a_stall.py` |
| [N671](N671.md) | A dead ToR is never alerted while its other leaf is drained or off | late or missed | `lab/sim/test_below_a_drained_leaf.py` |
| [N672](N672.md) | Loss on the last link down to a ToR is never alerted | late or missed | `lab/sim/test_below_a_drained_leaf.py` |
| [N674](N674.md) | A mended ToR's alert stays open for over 60 s while its host ports are congested | other | `localizer/test_all_clear.py` |
| [N675](N675.md) | A quiet fault gets an all-clear while its switch's queues are full | wrong answer | `localizer/test_all_clear.py` |
| [N676](N676.md) | A chip's alert goes to and fro between the chip and the whole switch once that polices IP-in-IP | wrong answer | `lab/sim/test_policed_chip.py` |
| [N700](N700.md) | Sound leaves are paged when all the ToRs of their pod die together, even in maintenance | wrong answer | `lab/sim/test_dark_pod.py`, `localizer/test_proof.py` |
| [N701](N701.md) | When all the ToRs of a pod die together, none is alerted | late or missed | `lab/sim/test_dark_pod.py` |
| [N702](N702.md) | A switch whose fault ends with its maintenance is paged when it is back | wrong answer | `lab/sim/test_alert_life.py`, `localizer/test_explained_alert.py` |
| [N703](N703.md) | An alert resolves without a word when its class is taken out of `probing.classes` | wrong answer | `localizer/test_new_topology.py` |
| [N720](N720.md) | After a restore, switches that were mended long ago page anew | wrong answer | `notify/test_stale_pages.py`, `lab/sim/test_restored_alerts.py` |
| [N721](N721.md) | A lost alert that fires again within one `group_interval` makes no new page | other | `notify/test_fired_again.py` |
| [N722](N722.md) | A guard can end while its key and certificate are being renewed | crash or hang | `security/test_passing_trouble.py` |
| [N723](N723.md) | After one passing read error, an api node refuses every token until their file changes | crash or hang | `security/test_passing_trouble.py` |
| [N724](N724.md) | `restore-ledger` waits in silence for an S3 that never answers | other | `ledger/archive/test_silent_archive.py` |
| [N750](N750.md) | The alert for bit errors that take every large packet goes to and fro between two kinds | wrong answer | `lab/sim/test_kinds.py` |
| [N751](N751.md) | An alert is updated for a neighbour's black hole, long after its own fault has ended | wrong answer | `localizer/test_rise_to_critical.py` |
| [N752](N752.md) | A shut link is paged beside a dead border whose rate reads low | wrong answer | `localizer/test_loud_neighbours.py` |
| [N753](N753.md) | A sound leaf is paged for late replies that a spine ate as its fault ended | wrong answer | `localizer/test_loud_neighbours.py` |
| [N754](N754.md) | As a leaf or a border dies, the ToRs below it get a notice of loss at the last hop | wrong answer | `localizer/test_notices.py` |
| [N755](N755.md) | Beside a loud fault and overrun policers, a sound switch gets a notice of ambiguous loss | wrong answer | `localizer/test_notices.py` |
| [N756](N756.md) | When work is short, a dead switch's fault lapses, and it is not called down | wrong answer | `localizer/test_bounded_work.py` |
| [N770](N770.md) | A fault's rate is thinned by probes that never met it, and it gets a warning for a page | wrong answer | `localizer/test_what_is_said.py` |
| [N771](N771.md) | A warning is said again for a new kind while its proof leans towards a page | wrong answer | `localizer/test_rise_to_critical.py` |
| [N772](N772.md) | A ToR that drops only large packets is called `down` | wrong answer | `localizer/test_what_is_said.py` |
| [N773](N773.md) | Heavy loss of every size is said to be mainly of large packets | wrong answer | `localizer/test_what_is_said.py` |
| [N774](N774.md) | A black hole on the way up is said to be east-west only | wrong answer | `localizer/test_what_is_said.py` |
| [N775](N775.md) | A leaf's random loss is called a black hole for flows that its ToR eats | wrong answer | `localizer/test_black_holes.py` |
| [N776](N776.md) | A loud black hole goes on being called loss where hosts police their replies | wrong answer | `localizer/test_black_holes.py` |
| [N777](N777.md) | Background loss gives an east-west fault the direction `down` | wrong answer | `localizer/test_what_is_said.py` |
| [N790](N790.md) | A switch that dies as its twin is switched off in maintenance is not paged | late or missed | `lab/sim/test_dead_twins.py` |
| [N810](N810.md) | A webhook that comes back from 500s between two requests can get events after its switch's next | late or missed | `notify/test_awkward_receivers.py` |
| [N811](N811.md) | An api node that cannot reach a webhook holds up event after event by 5 s | late or missed | `notify/test_awkward_receivers.py` |
| [N830](N830.md) | Sound ToRs are paged as down when both leaves of their pod drop everything going down | wrong answer | `lab/sim/test_cut_off_pod.py` |
| [N831](N831.md) | Sound leaves are paged when all the ToRs of their pod drop large packets, or one class | wrong answer | `lab/sim/test_cut_off_pod.py` |
| [N832](N832.md) | A dead ToR's alert is rewritten as a fault of its link to a sound leaf | wrong answer | `lab/sim/test_cut_off_pod.py` |
| [N833](N833.md) | A pod that is cut off for one second in four gets no notice, or its sound ToRs are paged | wrong answer | `lab/sim/test_cut_off_pod.py` |
| [N834](N834.md) | Sound ToRs are paged when both leaves of their pod drop much of what goes down | wrong answer | `lab/sim/test_cut_off_pod.py` |
| [N835](N835.md) | When both leaves of a pod drop everything going down, with its copies, none is alerted | late or missed | `lab/sim/test_cut_off_pod.py` |
| [N850](N850.md) | After a restore, a mended switch still pages anew if there is other trouble nearby | wrong answer | `lab/sim/test_restored_beside_trouble.py` |
| [N851](N851.md) | A huge `--after-probe` is accepted, and the probers then crash | crash or hang | `ledger/store/test_operators_slips.py` |
| [N852](N852.md) | After a restore by root, the store never returns | crash or hang | `ledger/store/test_operators_slips.py` |
| [N853](N853.md) | `give-up-archive` does not cure an archive whose folder `identity` is damaged | crash or hang | `ledger/test_damaged_day.py` |
| [N854](N854.md) | A backup's name, or the operator's shell, breaks a backup or a restore | other | `ledger/store/test_operators_slips.py` |
| [N855](N855.md) | Ctrl-C is ignored while a restore waits for S3 | crash or hang | `ledger/archive/test_silent_archive.py` |
| [N856](N856.md) | A restore resolves at Alertmanager an alert whose fault goes on | wrong answer | `notify/test_kept_pages.py` |
| [N857](N857.md) | Short of CPU, a sound spine is paged for its link to a dead leaf | wrong answer | `localizer/test_link_to_the_dead.py` |
| [N870](N870.md) | A leaf's loss on its way down is not alerted while its twin ends no IP-in-IP | late or missed | `lab/sim/test_unplaced_loss.py` |
| [N871](N871.md) | Heavy random loss at a leaf is called a black hole | wrong answer | `localizer/test_black_holes.py` |
| [N872](N872.md) | With one prober, a top switch's loss on its way down is put on its link to that prober | wrong answer | `lab/sim/test_lone_prober.py` |
| [N873](N873.md) | A switch that drops all of its east-west traffic, and nothing else, is not alerted | late or missed | `lab/sim/test_directions.py` |
| [N874](N874.md) | A spine's uplink that drops everything is alerted as the whole spine | wrong answer | `lab/sim/test_total_loss.py` |
| [N875](N875.md) | A top switch with rare outages reads healthy against its marked probes | wrong answer | `localizer/test_healthy.py` |
| [N891](N891.md) | A flapping fault gets an all-clear if one of its spells falls in a restart of all localizers | wrong answer | `lab/sim/test_failures.py` |
| [N892](N892.md) | After a restart, a black hole's alert is updated to `loss` | wrong answer | `lab/sim/test_failures.py` |
| [N900](N900.md) | After a restart, a switch that was switched off long before is paged if its twin is dead | wrong answer | `lab/sim/test_off_across_a_restart.py` |
| [N901](N901.md) | A switch that was off and comes back dead is not paged while its twin is dead | late or missed | `lab/sim/test_off_across_a_restart.py` |
| [N902](N902.md) | If one switch goes off and its twin dies within one gap of hopsight's own, they cannot be told apart | late or missed | `lab/sim/test_off_across_a_restart.py` |
| [N910](N910.md) | After a restore with the analyzers restarted, a switch that died after the backup gets an all-clear | wrong answer | `notify/test_kept_pages.py` |
| [N911](N911.md) | After a restore with the analyzers restarted, a switch that died after the backup is not paged again | late or missed | `lab/sim/test_dead_since_the_backup.py` |
| [N917](N917.md) | With one prober, a top switch that eats much of what comes in may not be alerted | late or missed | `lab/sim/test_claims.py` |
| [N918](N918.md) | One of an alert's listed probes was lost by another switch | wrong answer | `localizer/test_listing.py` |
| [N919](N919.md) | On real interfaces a prober falls behind while it waits for the kernel to hand over replies | late or missed | `prober/test_held_messages.py` |
| [N920](N920.md) | A moment's gap in the copies leaves a switch `partial` for many seconds | late or missed | `localizer/test_healthy.py` |
| [N921](N921.md) | For up to 4 s after a machine joins, the nodes differ on who is in the cluster, and sound switches read `partial` | late or missed | `cluster/test_newcomer.py` |
| [N922](N922.md) | One look whose copies came late makes many sound switches read `partial` for a view | late or missed | `localizer/test_healthy.py` |
| [N923](N923.md) | After a restart, a switch that is off and in maintenance is no longer known to be off | wrong answer | `lab/sim/test_off_across_a_restart.py` |
| [N924](N924.md) | After a spell of load, watches keep a prober behind for good, and switches stay `partial` | late or missed | `prober/test_caps.py` |
| [N925](N925.md) | A test of the ledger's room fails now and then | other | `ledger/test_quota.py` |
| [N930](N930.md) | After a restore, a mended ToR whose rack has since been emptied pages anew | wrong answer | `lab/sim/test_out_of_view_after_a_restore.py` |
| [N931](N931.md) | After a restore, a dead switch's page gives way to the warning that the backup had for it | wrong answer | `lab/sim/test_out_of_view_after_a_restore.py` |
| [N932](N932.md) | After a restore, a ToR that still cuts its hosts off gets an all-clear | wrong answer | `lab/sim/test_out_of_view_after_a_restore.py` |
| [N935](N935.md) | A gap of about 2 s still gives a flapping fault an all-clear | wrong answer | `lab/sim/test_failures.py` |
| [N936](N936.md) | Once a black hole has turned into random loss, its alert goes to and fro between the two kinds | wrong answer | `lab/sim/test_kinds.py`, `localizer/test_black_hole_over.py` |
| [N937](N937.md) | A short gap can still give a flapping fault an all-clear | wrong answer | `lab/sim/test_failures.py`, `lab/sim/test_flapping_in_a_failover.py` |
| [N938](N938.md) | A sound ToR can be paged if its hosts drop probes in the very moments in which its mirror fails | wrong answer | `lab/sim/test_claims.py`, `analyzer/test_verdict.py` |
| [N940](N940.md) | A node that wakes from a pause leaves the old topology, though the probers still run it | late or missed | `topology/test_leaving.py` |
| [N941](N941.md) | An api node leaves the old topology when the ledger loses its quorum | wrong answer | `topology/test_leaving.py` |
| [N942](N942.md) | A switch that dies while hopsight is stopped for a change of topology is never paged | late or missed | `ledger/test_ledger.py`, `localizer/test_new_topology.py` |
| [N943](N943.md) | In a staged change of topology, a pause of the only localizer makes the api nodes change over too soon | wrong answer | `topology/test_leaving.py` |
| [N945](N945.md) | A ToR that begins to eat everything for its hosts while the stores have no quorum is never paged | late or missed | `lab/sim/test_cut_off_in_a_gap.py` |
| [N946](N946.md) | A ToR that eats everything for its hosts is not paged if that began before every localizer's start | late or missed | `lab/sim/test_cut_off_in_a_gap.py` |
| [N947](N947.md) | Outages that eat their copies on a ToR's way to its hosts are not alerted | late or missed | `lab/sim/test_last_hop_outages.py` |
| [N948](N948.md) | A sound ToR is paged for the replies that its leaf's dead uplink takes | wrong answer | `lab/sim/test_below_a_dead_link.py` |
| [N949](N949.md) | A switch that is off is paged while the mirrors are dark | wrong answer | `lab/sim/test_dead_or_shut.py` |
| [N950](N950.md) | A notice of loss at the last hop outlasts its cause by over 20 s | wrong answer | `localizer/test_notices.py` |
| [N951](N951.md) | A dead ToR is called out of service where mirrors copy no large probes | wrong answer | `localizer/test_notices.py` |
| [N952](N952.md) | A warning comes 13 s after its fault ended, at an eighth of its rate | wrong answer | `localizer/test_shown_details.py` |
| [N953](N953.md) | A webhook that always puts off one event gets no later one | late or missed | `notify/test_awkward_receivers.py` |
| [N954](N954.md) | Work at the far end of one bad link holds back the page for another | late or missed | `lab/sim/test_several_links.py` |
| [N955](N955.md) | A sound spine is paged for what the top switch above it eats | wrong answer | `localizer/test_loud_neighbours.py` |
| [N956](N956.md) | Short outages on the way up are said to take only east-west traffic | wrong answer | `localizer/test_shown_details.py` |
| [N957](N957.md) | A switch that was off beside its dead twin is paged as it comes back | wrong answer | `lab/sim/test_off_across_a_restart.py`, `lab/sim/test_side_by_side.py` |
| [N958](N958.md) | A pod that loopbacks had just been visiting waits for late replies | late or missed | `lab/sim/test_cut_off_pod.py` |
| [N959](N959.md) | A spine is warned of for what its unlisted twin loses | wrong answer | `lab/sim/test_unlisted_switch.py` |
| [N960](N960.md) | A ToR is paged for one link and the whole of its other leaf | wrong answer | `lab/sim/test_claims.py` |
| [N961](N961.md) | A dead link gets an all-clear once both of its ends have proved it | wrong answer | `lab/sim/test_alert_life.py` |
| [N962](N962.md) | A black hole that turns into random loss keeps its kind, and bit errors change theirs | wrong answer | `lab/sim/test_kinds.py` |
| [N963](N963.md) | An alert never gains a class that its first proof could not show | other | `lab/sim/test_alert_life.py` |
| [N964](N964.md) | A sound ToR is paged for its link to a leaf that is already paged as a whole | wrong answer | `lab/sim/test_claims.py` |
| [N965](N965.md) | Heavy loss on the way to stalled hosts is given a fifth of its rate | wrong answer | `lab/sim/test_stalled_hosts.py` |
| [N967](N967.md) | Without IP-in-IP, a sound link is paged for a dead spine beside it | wrong answer | `lab/sim/test_unplaced_loss.py` |
| [N968](N968.md) | A sound ToR is paged as its leaf begins to end IP-in-IP again | wrong answer | `lab/sim/test_unplaced_loss.py` |
| [N969](N969.md) | Racks behind a dead top switch are said to have hosts that do not answer | wrong answer | `lab/sim/test_dead_border.py` |
| [N971](N971.md) | A sound leaf is paged for the losses of a cut-off pod that lack its copy | wrong answer | `lab/sim/test_cut_off_pod.py` |
| [N972](N972.md) | A deep queue is paged as an outage two seconds after it drains | wrong answer | `lab/sim/test_full_queues.py` |
| [N973](N973.md) | A spine's quiet loss waits on a sound border, beside a lossy one | late or missed | `lab/sim/test_simulation.py` |
| [N974](N974.md) | Under a tight probe budget, one of several loud faults is alerted late | late or missed | `lab/sim/test_probe_budget.py` |
| [N975](N975.md) | A ToR's small black hole for replies is not alerted in time | late or missed | `lab/sim/test_simulation.py` |
| [N976](N976.md) | Behind both kinds of policer, a sound fabric's upper switches do not read healthy | other | `lab/sim/test_policed_fabrics.py` |
| [N977](N977.md) | With gaps in its copies, a ToR's 0.1% gets only a warning | late or missed | `lab/sim/test_stutters.py` |
| [N978](N978.md) | Three tests no longer reach the state that they were written for | other | `lab/sim/test_alert_life.py`, `lab/sim/test_claims.py` |
| [N980](N980.md) | A switch with a bad link pages twice when it dies | wrong answer | `lab/sim/test_several_links.py` |
| [N981](N981.md) | Two bad links of a spine page again with nothing changed | wrong answer | `lab/sim/test_several_links.py` |
| [N982](N982.md) | A webhook stalls on alerts that have moved to the archive | late or missed | `api/test_moved_alerts.py` |
| [N983](N983.md) | `mirror-config` replaces an ACL that a terminal's log or a paste has hidden | wrong answer | `cli/test_switches.py` |
| [N984](N984.md) | An alert that grows after an acknowledgement and a restart lists no probes | wrong answer | `lab/sim/test_several_links.py` |
| [N985](N985.md) | A prober that was frozen sends a few probes into a pause | other | `prober/test_large_probes.py`, `wire/test_xdp.py` |
| [N990](N990.md) | Beside a dead spine, a dead link's alert gives a quarter of its rate | wrong answer | `lab/sim/test_side_by_side.py`, `localizer/test_shown_details.py` |
| [N991](N991.md) | A link that loses both ways is told as its whole switch | wrong answer | `lab/sim/test_several_links.py` |
| [N992](N992.md) | Probes that hosts drop while their ToR's mirror is dark are called network_timeout | wrong answer | `analyzer/test_verdict.py` |
| [N993](N993.md) | Where copies of large packets are lost, a dead ToR reads as out of service | wrong answer | `lab/sim/test_dead_or_shut.py` |
| [N994](N994.md) | Loss of the largest packets on their way up is called east-west | wrong answer | `localizer/test_shown_details.py` |
| [N995](N995.md) | Where copies of large packets are lost, a corrupting ToR reads healthy | wrong answer | `localizer/test_healthy.py` |
| [N996](N996.md) | A sound leaf gets an ambiguous_loss notice for 0.009% | wrong answer | `localizer/test_notices.py` |
| [N997](N997.md) | While copies come late, silent hosts are called off | wrong answer | `localizer/test_notices.py` |
| [N998](N998.md) | A mended ToR that ends no IP-in-IP pages again, for 100% loss | wrong answer | `localizer/test_rise_to_critical.py` |
| [NET1](NET1.md) | After a change of topology, the alert for a dead prober's link is resolved | wrong answer | `lab/sim/test_changing_topology.py`, `localizer/test_new_topology.py` |
| [NET2](NET2.md) | While a leaf is off, a pod's last ToRs die without a page | lost page | `lab/sim/test_last_tor_of_a_pod.py` |
| [NET3](NET3.md) | A pod's only probed ToR gets no page if it dies in a reboot or a pause | lost page | `lab/sim/test_last_tor_of_a_pod.py` |
| [NET4](NET4.md) | Renaming a server makes its port's alert page again | wrong answer | `lab/sim/test_changing_topology.py` |
| [NET5](NET5.md) | Loss of east-west traffic at one port is taken for a full queue | late or missed | `lab/sim/test_heavy_loss.py` |
| [NET6](NET6.md) | A ToR without IP-in-IP that is back before its mirror and hosts is paged as surely dead | wrong answer | `lab/sim/test_last_tor_of_a_pod.py` |
| [NET7](NET7.md) | With no IP-in-IP and very few racks, a pod's only ToR dies without a page | late or missed | `lab/sim/test_last_tor_of_a_pod.py` |
| [NOT1](NOT1.md) | A prober that wakes is called cut off, by what it knew before its pause | wrong answer | `localizer/test_notices.py` |
| [NOT2](NOT2.md) | `ambiguous_loss` comes and goes, mostly at a switch that is already paged | wrong answer | `localizer/test_notices.py` |
| [NOT3](NOT3.md) | A switch that passes nothing at all is said to end no IP-in-IP | wrong answer | `lab/sim/test_true_notices.py` |
| [NOT4](NOT4.md) | A dead spine is called `out_of_service` just after a restart | wrong answer | `lab/sim/test_true_notices.py` |
| [NOT5](NOT5.md) | One ToR's heavy loss is told as outages of its whole pod | wrong answer | `lab/sim/test_true_notices.py` |
| [NOT6](NOT6.md) | What stalled hosts drop is told as `unobserved_loss` | wrong answer | `lab/sim/test_true_notices.py` |
| [NOT7](NOT7.md) | Replies that a bonded ToR drops are told as `last_hop_loss` at its partner | wrong answer | `lab/sim/test_true_notices.py` |
| [NOT8](NOT8.md) | A link that drops only large packets is called shut | wrong answer | `localizer/test_notices.py` |
| [NOT9](NOT9.md) | Live spines are said to be dead where no switch ends IP-in-IP | wrong answer | `lab/sim/test_true_notices.py` |
| [NOT10](NOT10.md) | Hosts are called off just after their ToR's mirror begins to lose most copies | wrong answer | `localizer/test_notices.py` |
| [O1](O1.md) | On real processes, a line chip that drops packets with their copies is never alerted | late or missed | `localizer/test_loud_faults.py` |
| [O2](O2.md) | A switch that dies during a short gap of hopsight's own is not paged while it is dead | late or missed | `lab/sim/test_unseen_deaths.py` |
| [O3](O3.md) | A leaf is paged for its link to a lossy ToR, and stays faulty beside the ToR's own alert | wrong answer | `localizer/test_explained_alert.py`, `localizer/test_loud_neighbours.py` |
| [O4](O4.md) | A bad link pages a second time, from its other end, when the leading analyzer dies | wrong answer | `localizer/test_explained_alert.py` |
| [O6](O6.md) | HopsightLostWrites pages 31 s late | late or missed | `notify/test_after_a_loss.py` |
| [O7](O7.md) | The earlier localizer gives wrong details in its alerts | wrong answer | none yet |
| [O8](O8.md) | A store leader that stutters blinds the cluster | late or missed | `ledger/store/test_stutter.py` |
| [O9](O9.md) | False notices after a takeover, and after a ToR's return | wrong answer | `localizer/test_notices.py` |
| [O10](O10.md) | The return of a cut-off leading analyzer blinds hopsight | other | `lab/sim/test_blindness.py` |
| [O11](O11.md) | An alert on a ToR that polices IP-in-IP was still open 90 s after its fault | wrong answer | `localizer/test_all_clear.py` |
| [O12](O12.md) | A probe that was read as answered comes again as insufficient_evidence | wrong answer | `notify/test_after_a_loss.py` |
| [O13](O13.md) | `hopsight compile` misses one form of a loop, which a running localizer then compiles | late or missed | `localizer/test_crowding.py` |
| [OPS1](OPS1.md) | One archived event stops a webhook for every switch | late or missed | `notify/test_refused_switch.py` |
| [OPS2](OPS2.md) | After a restore, `query` lacks alerts that are whole in the archive | wrong answer | `ledger/test_whole_backups.py` |
| [OPS3](OPS3.md) | Nothing notices a damaged file of old alerts | lost data | `ledger/test_whole_backups.py` |
| [OPS4](OPS4.md) | After a change of keys, an earlier alert's pcapng has packets that were never sent | wrong answer | `api/web/test_evidence.py` |
| [OPS5](OPS5.md) | One damaged file under `topologies/` fails every query of probes' targets | lost data | `api/test_old_topologies.py` |
| [OPS6](OPS6.md) | `import-netbox` omits links and picks addresses without a word | wrong answer | `topology/test_netbox_answers.py` |
| [OPS7](OPS7.md) | `preflight` passes a network that drops a class, or mirrors none of it | wrong answer | `preflight/test_in_the_lab.py` |
| [OPS8](OPS8.md) | `import-netbox --apply --every` does not recover from a restore | lost page | `cli/test_inventory.py` |
| [OUT1](OUT1.md) | An alert for a link or its switch is put aside by the link alone | wrong answer | `api/repair/test_drains.py` |
| [OUT2](OUT2.md) | A warning that turns critical in its link's maintenance is held back | wrong answer | `api/repair/test_drains.py` |
| [OUT3](OUT3.md) | An import gives a ToR's owner to all of its servers | wrong answer | `notify/test_repair_desk.py` |
| [OUT4](OUT4.md) | `between` is clear for a label that has hosts which are not probed | wrong answer | `api/repair/test_between.py` |
| [OUT5](OUT5.md) | A viewer's query can take any amount of an api machine's memory | other | `api/test_query_memory.py` |
| [OUT6](OUT6.md) | `verify` fails the sound cable of a bond | wrong answer | `api/repair/test_verdicts.py` |
| [OUT7](OUT7.md) | A notice is resolved at Alertmanager when its rack is excluded | wrong answer | `api/repair/test_warnings.py` |
| [OUT8](OUT8.md) | When every localizer restarts, notices are resolved for a few seconds | wrong answer | `api/repair/test_warnings.py` |
| [OUT9](OUT9.md) | Just after probing resumes, `between` is clear for a host that is off | wrong answer | `api/repair/test_gaps.py` |
| [OUT10](OUT10.md) | An alert stays mitigated for 19 s after its link is up, if its rack is excluded | wrong answer | `api/repair/test_gaps.py` |
| [OUT11](OUT11.md) | After a restart, a sound ToR is paged for what its policer of IP-in-IP drops | wrong answer | `localizer/test_overrun_policer.py` |
| [OUT12](OUT12.md) | At 12,000 switches, a drill that cuts nodes off hangs | other | `lab/test_relay.py` |
| [OUT13](OUT13.md) | At an api node that starts just after probing resumes, `between` is clear for a host that is off | wrong answer | `api/repair/test_gaps.py` |
| [OUT14](OUT14.md) | `drain-check` lets all the links of a prober's ToR be drained, though it has servers | wrong answer | `api/repair/test_drains.py` |
| [OUT15](OUT15.md) | Sound leaves get `ambiguous_loss` where their ToRs police IP-in-IP harshly | wrong answer | `lab/sim/test_policed_fabrics.py` |
| [OUT16](OUT16.md) | While nodes fail in a large fabric, a few notices and rates are wrong | wrong answer | `localizer/test_undercount.py`, `lab/sim/test_notices_at_a_takeover.py`, `localizer/test_notices.py`, `localizer/test_rise_to_critical.py` |
| [OUT17](OUT17.md) | The lab's relay prints tracebacks, and one check takes minutes at full size | other | `lab/test_relay_process.py`, `lab/checks/test_strict.py` |
| [OUT23](OUT23.md) | The audit's checks need over 37 GB at 12,000 switches | other | none yet |
| [OUT19](OUT19.md) | For 12 s after spines are added, a sound switch can be paged, and a faulty one late | wrong answer | `lab/sim/test_changing_topology.py` |
| [PAGE1](PAGE1.md) | An alert never reaches the pager if Alertmanager missed the end of the one before | late or missed | `notify/test_distinct_pages.py` |
| [PAGE3](PAGE3.md) | `probing pause` pages a critical `HopsightBlind` through Prometheus | wrong answer | `notify/test_distinct_pages.py` |
| [PAGE4](PAGE4.md) | An api node pages a link that is in maintenance | wrong answer | `notify/test_distinct_pages.py` |
| [PAGE5](PAGE5.md) | The console says "Confirmed" of a probing rule that was refused | wrong answer | `api/web/test_probing_page.py` |
| [PAGE6](PAGE6.md) | An alert that came and went during a long absence of Alertmanager is not paged | late or missed | `notify/test_long_absence.py` |
| [PAGE7](PAGE7.md) | A notice or blindness that ends while Alertmanager restarts is never resolved at the pager | wrong answer | `notify/test_long_absence.py` |
| [PILE1](PILE1.md) | A sound switch is paged for louder losses further on that lack a copy | wrong answer | `lab/sim/test_piled_up_trouble.py` |
| [PILE2](PILE2.md) | A ToR that ends no IP-in-IP is paged for the replies that one of its leaves eats | wrong answer | `lab/sim/test_piled_up_trouble.py` |
| [PILE3](PILE3.md) | A ToR that ends no IP-in-IP is paged as a black hole for a few late replies | wrong answer | `lab/sim/test_piled_up_trouble.py` |
| [PILE4](PILE4.md) | A rack that goes off below leaves that end no IP-in-IP pages its ToR | wrong answer | `lab/sim/test_piled_up_trouble.py` |
| [PILE5](PILE5.md) | A queue that has drained is paged for the late replies that it dropped | wrong answer | `lab/sim/test_piled_up_trouble.py` |
| [PILE6](PILE6.md) | Sound ToRs are paged where no loopback gets to a leaf with a lossy mirror | wrong answer | `lab/sim/test_piled_up_trouble.py` |
| [PILE7](PILE7.md) | A leaf's alert for a dead link gains a sound link | wrong answer | `lab/sim/test_piled_up_trouble.py` |
| [PILE8](PILE8.md) | A switch that is off is paged as down for what its unlisted twin eats | wrong answer | `lab/sim/test_piled_up_trouble.py` |
| [PILE9](PILE9.md) | A spine whose queue drops most of what meets it is paged for quiet loss | wrong answer | `lab/sim/test_piled_up_trouble.py` |
| [PLAN1](PLAN1.md) | `plan` understates copies 10 to 58 times on a small fabric with background loss | wrong answer | `cli/test_plan.py` |
| [PORT1](PORT1.md) | Port counters can be those of another switch with a like name | wrong answer | `api/repair/test_counters_by_name.py` |
| [PROM1](PROM1.md) | The default `link_down` query reads every port as down if a series has no `oper_status` label | wrong answer | `api/repair/test_counters_by_name.py` |
| [QUEUE1](QUEUE1.md) | `between` finds no fault while `/delay` has 26 ms for the job's class | wrong answer | `api/repair/test_slow_racks.py` |
| [R1](R1.md) | After a long spell without the ledger, the analyzers never catch up on their seals | crash or hang | `analyzer/test_sealer_backlog.py` |
| [R2](R2.md) | A store that finds the other two differing stays out | crash or hang | `ledger/store/test_spreading_damage.py`, `ledger/store/test_checksums.py` |
| [R3](R3.md) | Six slow readers shut out all others | other | `api/test_slow_readers.py` |
| [R4](R4.md) | One event can block a webhook for good | crash or hang | `notify/test_awkward_receivers.py` |
| [R5](R5.md) | A store that tries etcd again gets in the way of a restore | other | `ledger/store/test_hanging_etcd.py`, `ledger/store/test_restore_races.py` |
| [R6](R6.md) | A held-up archiver misses a second restore of the same backup | wrong answer | `ledger/archive/test_held_up_archiver.py` |
| [R7](R7.md) | Replayed mirror copies can change an outcome | security | `analyzer/test_replayed_replies.py`, `security/test_forgery.py` |
| [R8](R8.md) | The fix for I14 breaks the benchmark of flipped bits | other | `ledger/archive/test_archive_loss.py` |
| [R9](R9.md) | A returning store copies unchecked if one call is slow | lost data | `ledger/store/test_spreading_damage.py` |
| [R10](R10.md) | After a prober's death, a change of topology left the others without an analyzer | late or missed | `analyzer/test_changing_over.py` |
| [R12](R12.md) | Sound leaves are paged beside a dead border | wrong answer | `lab/sim/test_dead_border.py` |
| [R13](R13.md) | 5% loss from a top switch to the only prober is missed half of the time | late or missed | `lab/sim/test_ordinary_fabrics.py` |
| [R14](R14.md) | Every alert gives the same sentence for what was ruled out | wrong answer | `localizer/test_ruled_out.py` |
| [R15](R15.md) | An alert's chart of loss stays empty for ten seconds | other | `lab/sim/test_rechecks.py` |
| [REA1](REA1.md) | With a server on one border, a border's page has no servers and no team | wrong answer | `api/repair/test_wirings.py` |
| [REC1](REC1.md) | After one clustered Alertmanager restarts, an open alert pages every 15 s | wrong answer | `notify/test_distinct_pages.py` |
| [REC2](REC2.md) | A leaf that is back from the dead is on no path that is in use | wrong answer | `api/repair/test_parts.py` |
| [REC3](REC3.md) | A drain is safe over a lossy uplink of a ToR in maintenance | wrong answer | `api/repair/test_parts.py` |
| [REC4](REC4.md) | A `resume` that was held up undoes a later, repeated `pause` | lost data | `ledger/test_controls.py` |
| [REC5](REC5.md) | After Alertmanager restarts, a grown alert's earlier page is never resolved | other | `notify/test_distinct_pages.py` |
| [REC6](REC6.md) | `verify` fails a sound ToR or cable for what its servers drop | wrong answer | `api/repair/test_simulated.py` |
| [REC7](REC7.md) | A paged port vanishes from the past once its alert gets graver elsewhere | wrong answer | `api/repair/test_between.py` |
| [RED1](RED1.md) | A second restore brings back a pause or rule that was ended long before | lost data | `ledger/test_controls.py`, `ledger/test_any_order_of_restores.py` |
| [REG1](REG1.md) | Heavy loss on the way to stalled hosts gets no alert | late or missed | `lab/sim/test_stalled_hosts.py` |
| [REG3](REG3.md) | Without IP-in-IP, too many probes that a pod's only leaf drops are undecided | other | `lab/sim/test_total_loss.py` |
| [REG5](REG5.md) | A border that goes off as its twin dies, across a restart, is paged alone | wrong answer | `lab/sim/test_off_across_a_restart.py` |
| [REP1](REP1.md) | At full size, the slowest answers of `between` and `drain-check` take over a second | late | `api/repair/test_timeline_store.py` |
| [REST1](REST1.md) | After a restore of an outside etcd that nobody notes, a mended fault can page again | wrong answer | `notify/test_pages_after_an_unnoted_restore.py` |
| [REST2](REST2.md) | After a restore of an outside etcd, pages are cleared or repeated, and readers skip events | lost data | `notify/test_pages_after_an_unnoted_restore.py`, `api/test_unnoted_restore.py` |
| [RIP1](RIP1.md) | Shadows for the ToR of an empty rack raise an exception in the localizer | crash or hang | `lab/sim/test_fabric_files.py` |
| [RIP2](RIP2.md) | A sound ToR is paged if its hosts go down as its mirror begins both to lag and to lose | wrong answer | `lab/sim/test_stopped_tors.py` |
| [RIP3](RIP3.md) | A sound spine whose mirror cannot copy full-size packets is paged for another spine's link | wrong answer | `lab/sim/test_full_size_packets.py` |
| [RIP4](RIP4.md) | Under policed mirrors, two bad links down from a leaf page the whole leaf | wrong answer | `lab/sim/test_policed_fabrics.py` |
| [RIP6](RIP6.md) | A dead spine is not paged if no reply is routed through it | wrong answer | `lab/sim/test_dead_or_shut.py` |
| [RIP7](RIP7.md) | A sound ToR is paged if its hosts go down as it begins to police IP-in-IP tightly | wrong answer | `lab/sim/test_stopped_tors.py` |
| [ROLL2](ROLL2.md) | A restart of an api node pages a link that was mended in maintenance | wrong answer | `notify/test_distinct_pages.py` |
| [RIP9](RIP9.md) | Where large copies never arrive, a mended fault of large packets keeps its alert | late or missed | `lab/sim/test_retests.py` |
| [ROLL3](ROLL3.md) | `mirror-config --running` takes a file that is cut short, or another switch's | wrong answer | `cli/test_switches.py` |
| [RUN1](RUN1.md) | A restore puts a maintenance that has expired back in force | late or missed | `ledger/test_countdown.py` |
| [RUN2](RUN2.md) | After a restore, a switch that was added since the backup gets an all-clear while it drops | wrong answer | `notify/test_kept_pages.py` |
| [RUN3](RUN3.md) | `import-containerlab` swaps a two-homed server's addresses | wrong answer | `topology/test_containerlab.py` |
| [RUN4](RUN4.md) | `import-netbox` takes a server's oldest VLAN, not its primary address | wrong answer | `topology/test_netbox_answers.py` |
| [RUN5](RUN5.md) | After a restore, a node that was down at a `resume` pauses the fleet when it returns | lost data | `ledger/test_any_order_of_restores.py` |
| [RUN6](RUN6.md) | `preflight` passes a mirror that lacks one rule of one class, or one port | wrong answer | `preflight/test_in_the_lab.py` |
| [RUN7](RUN7.md) | Across an upgrade, a webhook's repeat has another `webhook-id` | other | `upgrade/test_webhook_ids.py` |
| [RUN8](RUN8.md) | After a ledger is founded anew, a webhook keeps its lost alerts, and lasting pages are cleared | lost data | `notify/test_after_a_loss.py` |
| [RUN9](RUN9.md) | `hopsight compile` leaves out three loops, which a node then compiles on duty | late or missed | `cli/test_warm_up.py` |
| [S1](S1.md) | A store with one flipped bit is never replaced | lost data | `ledger/store/test_spreading_damage.py` |
| [S2](S2.md) | A restart spreads one flipped bit to all three disks | lost data | `ledger/store/test_spreading_damage.py` |
| [S3](S3.md) | A restore that is overtaken undoes later writes at the next outage | lost data | `ledger/store/test_restore_races.py` |
| [S4](S4.md) | An outdated `give-up-store` mark lets one old disk lose confirmed writes | lost data | `ledger/test_old_marks.py` |
| [S5](S5.md) | Sound disks are called damaged for good after a passing trouble | crash or hang | `ledger/test_passing_trouble.py` |
| [S6](S6.md) | A full archive never frees itself, so probing stops | crash or hang | `ledger/test_passing_trouble.py` |
| [S7](S7.md) | Two restores in a row leave the stores' disks in different generations | crash or hang | `ledger/store/test_restore_races.py` |
| [S8](S8.md) | With a full backlog, a total outage of the stores lasts long | late or missed | `ledger/test_passing_trouble.py` |
| [S9](S9.md) | A long backlog can never be archived, so probing never resumes | crash or hang | `ledger/archive/test_held_up_archiver.py` |
| [S10](S10.md) | An acknowledgement is confirmed from memory just after the ledger has gone back | lost data | `ledger/test_after_going_back.py` |
| [S11](S11.md) | An archiver that is held up across a restore corrupts the archive's index | wrong answer | `ledger/archive/test_held_up_archiver.py` |
| [S12](S12.md) | A torn write that lacks its first sector is taken for damage | crash or hang | `ledger/store/test_torn_log.py` |
| [S13](S13.md) | `backlog_mb` may exceed etcd's quota | crash or hang | `ledger/test_quota.py` |
| [S14](S14.md) | A reader with a cursor from before a restore silently skips | lost data | `notify/test_after_a_loss.py` |
| [S15](S15.md) | A backup of a damaged store exits 0 | lost data | `ledger/store/test_spreading_damage.py` |
| [S16](S16.md) | A store cannot rejoin without room for a second copy | crash or hang | `ledger/test_passing_trouble.py` |
| [S17](S17.md) | A hole left by a file that was lost during its trimming cannot be closed | other | `ledger/archive/test_retention.py` |
| [S18](S18.md) | A restore is ignored if its machine's clock is behind | other | `ledger/store/test_restore_races.py` |
| [S19](S19.md) | Receivers that follow the runbook drop real alerts after a rollback | wrong answer | `notify/test_after_a_loss.py` |
| [S20](S20.md) | Alerts count towards the limits on comparing and on probing | crash or hang | `ledger/test_quota.py` |
| [S21](S21.md) | An epoch that the stores lose is given again, so probe IDs repeat | lost data | `ledger/test_probe_ids.py` |
| [S22](S22.md) | An api node whose clock jumps ahead deletes the archive | lost data | `ledger/archive/test_retention.py` |
| [S24](S24.md) | A trial of store failures ends without a verdict | other | `ledger/store/test_failures_in_turn.py` |
| [S25](S25.md) | A loss of writes can pass unnoticed | lost data | `ledger/test_after_going_back.py` |
| [SAFE1](SAFE1.md) | `drain-check` calls the only ToR of silent servers safe | wrong answer | `api/repair/test_parts.py` |
| [SAFE2](SAFE2.md) | `drain-check` calls a rack's last uplink safe | wrong answer | `api/repair/test_parts.py` |
| [SAFE3](SAFE3.md) | `drain-check` calls an excluded server's last port safe | wrong answer | `api/repair/test_parts.py` |
| [SAFE4](SAFE4.md) | Two reservations leave two racks no common spine | wrong answer | `api/repair/test_wirings.py` |
| [SAFE5](SAFE5.md) | `between` is clear across an alerted spine | wrong answer | `api/repair/test_wirings.py` |
| [SAFE6](SAFE6.md) | A glob leaves out the hosts of a prober's ToR | wrong answer | `api/repair/test_wirings.py` |
| [SAFE7](SAFE7.md) | `verify` passes what it did not test | wrong answer | `api/repair/test_verdicts.py` |
| [SAFE8](SAFE8.md) | A lossy leaf reads mitigated while it still joins its racks | wrong answer | `api/repair/test_simulated.py` |
| [SAFE9](SAFE9.md) | A notice is resolved at Alertmanager because its switch is out of sight | wrong answer | `api/repair/test_warnings.py` |
| [SAFE10](SAFE10.md) | A leaf reads healthy over new server ports that nobody watches | wrong answer | `lab/sim/test_changing_topology.py` |
| [SAFE11](SAFE11.md) | An api node whose clock is ahead ends another's verification early | late or missed | `api/repair/test_verify_results.py` |
| [SCALE1](SCALE1.md) | A prober ignores orders in which a marked boost follows an unmarked one | late or missed | `prober/test_orders.py` |
| [SCALE2](SCALE2.md) | Beside a late prober, a ToR whose outages eat their copies is paged late or never | late or missed | `analyzer/test_evidence.py`, `cluster/test_priority.py` |
| [SETUP1](SETUP1.md) | `mirror-config` is silent on set-ups that cannot work, and moves marks to another queue on EOS | wrong answer | `cli/test_obstacles.py` |
| [SHA1](SHA1.md) | Shadows give a sound leaf a warning for what its ToRs lose | wrong answer | `localizer/test_sightings.py` |
| [SHA2](SHA2.md) | The trial of a prober that loses large probes raises an exception | crash or hang | `localizer/test_prober_as_suspect.py` |
| [SITE1](SITE1.md) | `drain-check` calls a drain safe that cuts two buildings apart | wrong answer | `api/repair/test_unprobed.py` |
| [SITE2](SITE2.md) | `between` clears a path that it never found | wrong answer | `api/repair/test_unprobed.py` |
| [SIZE1](SIZE1.md) | A request that is too large for etcd is reported as a lost quorum | wrong answer | `ledger/test_large_requests.py` |
| [SRCH1](SRCH1.md) | A spine that corrupts all that goes up raises an exception in the localizer | crash | `lab/sim/test_kinds.py` |
| [SRCH2](SRCH2.md) | With a large fleet's rules, a ToR that ends no IP-in-IP is paged as a black hole | wrong answer | `lab/sim/test_searched_seeds.py` |
| [SRCH3](SRCH3.md) | A fault that has not grown pages a second time | wrong answer | `localizer/test_growth.py`, `lab/sim/test_swept_seeds.py`, `lab/sim/test_cut_seeds.py` |
| [SRCH4](SRCH4.md) | A top switch that is switched off can be paged as down | wrong answer | `lab/sim/test_searched_seeds.py` |
| [STOP1](STOP1.md) | After a change of `cell_size`, an applied pod crashes every prober and analyzer | crash | `cluster/test_new_cells.py`, `topology/test_reload_failures.py` |
| [STOP2](STOP2.md) | A request of 2 kB takes gigabytes of an api node's memory | crash | `api/test_largest_requests.py` |
| [STOP3](STOP3.md) | A query of the outcomes hangs now and then | other | `ledger/archive/test_table.py` |
| [TRU1](TRU1.md) | A policed mirror whose copies all come seconds late reads healthy | wrong answer | `localizer/test_healthy.py` |
| [TRU3](TRU3.md) | An all-clear that the ledger refuses begins its clean spell again | late or missed | `localizer/test_rise_to_critical.py` |
| [TRU4](TRU4.md) | Outages that take 1% are paged after 6 to 15 s | late or missed | `localizer/test_deep_queue.py` |
| [TRU5](TRU5.md) | A switch whose alert named one link, and was long clean, is told as two bad links | wrong answer | `localizer/test_all_clear.py` |
| [TRU6](TRU6.md) | A mirror that stops after losing a few copies holds its alert open | late or missed | `lab/sim/test_unplaced_loss.py` |
| [TRU7](TRU7.md) | An alert goes on naming one class while another loses enough for a page | wrong answer | `lab/sim/test_two_classes.py` |
| [TRU8](TRU8.md) | A congested spine that polices IP-in-IP is paged for 97% loss | wrong answer | `localizer/test_overrun_policer.py` |
| [TRU9](TRU9.md) | East-west loss is said to be on the way up, beside a lossy neighbour | wrong answer | `localizer/test_shown_details.py` |
| [TRU10](TRU10.md) | A localizer that takes over gives a `last_hop_loss` notice for a fault long past | wrong answer | `localizer/test_notices.py` |
| [TRU11](TRU11.md) | Below a dead switch, a sound host's port gets a `last_hop_loss` notice | wrong answer | `localizer/test_notices.py` |
| [TRU12](TRU12.md) | Silent hosts are called off while their ToR's copies come late | wrong answer | `localizer/test_notices.py` |
| [TRU13](TRU13.md) | Sound switches are paged for a prober's own loss, where mirrors cannot be measured | wrong answer | `lab/sim/test_unmeasured_mirrors.py`, `lab/sim/test_cut_seeds.py` |
| [TRU14](TRU14.md) | A ToR's loss on all of one side is told as two bad links | wrong answer | `localizer/test_two_uplinks.py` |
| [TRU15](TRU15.md) | A warning's rate is five times too high, and stays so | wrong answer | `localizer/test_rise_to_critical.py` |
| [TRU16](TRU16.md) | A sound ToR is paged for a black hole of its whole leaf | wrong answer | `localizer/test_two_uplinks.py` |
| [TRU17](TRU17.md) | Outages and heavy loss are called a black hole, and a whole switch is put on one link | wrong answer | `localizer/test_black_holes.py`, `lab/sim/test_on_some_seeds.py` |
| [U5](U5.md) | The warning of a maintenance that begins at once can miss a link that was just shut | wrong answer | `api/test_late_requests.py` |
| [U7](U7.md) | With the wrong ERSPAN type in the topology, a lasting fault is resolved | wrong answer | `lab/sim/test_clear_under_a_stall.py` |
| [U9](U9.md) | A request without `as_of` that a proxy holds back can undo later maintenance | lost data | `api/test_undated_requests.py` |
| [U10](U10.md) | After a restore, probe IDs can repeat, and with an etcd of your own readers may not be told | lost data | `api/test_unnoted_restore.py`, `ledger/test_probe_ids.py` |
| [U11](U11.md) | The api nodes compact a shared etcd for all who use it | other | `ledger/store/test_own_etcd.py` |
| [U13](U13.md) | Certificates expire without warning, and a renewal can rest on an authority that is about to | other | `security/test_expiry.py` |
| [UI1](UI1.md) | A new alert shows the last repair's `Passed` | wrong answer | `api/web/test_agreement.py` |
| [UI2](UI2.md) | A link's alert is missing at its far end | wrong answer | `api/web/test_agreement.py` |
| [UI3](UI3.md) | The overview says that no server's link loses, under an alert for one | wrong answer | `api/web/test_agreement.py` |
| [UI4](UI4.md) | A stalled rack reads as quick, and its ports as measured | wrong answer | `lab/sim/test_stalled_hosts.py`, `prober/test_delays.py` |
| [UI5](UI5.md) | Notes are dropped in silence, or cannot be found | other | `api/web/test_agreement.py`, `api/repair/test_between.py` |
| [UI6](UI6.md) | The maintenance form takes bad values, and the search finds no link | other | `api/web/test_agreement.py` |
| [UI7](UI7.md) | Pages lose an open alert when an api node restarts without the ledger | wrong answer | `api/web/test_out_of_sight.py` |
| [UI8](UI8.md) | A verification's pass outlives a fault that comes back | wrong answer | `api/repair/test_relapses.py` |
| [UI9](UI9.md) | A second click acts on the row that has moved up | wrong answer | `api/web/test_clicks.py` |
| [UI10](UI10.md) | A surging rack reads as quick | wrong answer | `prober/test_delays.py` |
| [UI11](UI11.md) | The timeline gives an alert's later words for an earlier span | wrong answer | `api/repair/test_between.py` |
| [UI12](UI12.md) | A green answer stays up under the Blind banner | wrong answer | `api/web/test_out_of_sight.py` |
| [UI13](UI13.md) | The pod and delay pages go blank when the stores stop | wrong answer | `api/web/test_out_of_sight.py` |
| [UI14](UI14.md) | The lab begins a fault on a link that no packet can meet | wrong answer | `lab/network/test_processes.py` |
| [W1](W1.md) | A congested ToR dies, and nobody is paged | wrong answer | `lab/sim/test_alert_life.py` |
| [W3](W3.md) | Congestion at a ToR hides a fault on its uplinks | late or missed | `localizer/test_loud_faults.py` |
| [W4](W4.md) | An all-clear is given for a faulty switch that is off, or a bad link that is shut | wrong answer | `lab/sim/test_alert_life.py` |
| [W5](W5.md) | Maintenance does not hold back every page | other | `lab/sim/test_alert_life.py` |
| [W6](W6.md) | An alert names a false class, packet size or direction | wrong answer | `localizer/test_what_is_said.py` |
| [W7](W7.md) | An open alert's class, size and direction are never corrected | wrong answer | `lab/sim/test_alert_life.py` |
| [W8](W8.md) | One link pages from both ends when the rack below it goes down | wrong answer | `lab/sim/test_alert_life.py` |
| [W9](W9.md) | Loss is called a black hole, and then loss again | wrong answer | `lab/sim/test_kinds.py`, `localizer/test_what_is_said.py` |
| [W10](W10.md) | `verify` cannot fail loss under 0.1% in its usual time | late or missed | `api/repair/test_simulated.py` |
| [W11](W11.md) | An alert lists only probes that the ToR's policer dropped | wrong answer | `localizer/test_what_is_said.py` |
| [W12](W12.md) | After maintenance, a lasting fault is slow to be alerted | late or missed | `lab/sim/test_alert_life.py` |
| [W13](W13.md) | An open alert for one port hides a fault of the whole switch | wrong answer | `lab/sim/test_two_faults.py` |
| [W14](W14.md) | A flapping link pages, though routing avoids it and only loopbacks die | wrong answer | `lab/sim/test_sound_switches.py` |
| [W15](W15.md) | An alert is still open after 60 s under policed mirrors | wrong answer | `localizer/test_all_clear.py` |
| [W16](W16.md) | A dead ToR's alert lists loopbacks that its leaves dropped | wrong answer | `lab/sim/test_what_is_told.py` |
| [W17](W17.md) | Probes that firewalled hosts ignored are `network_timeout` | wrong answer | `analyzer/test_verdict.py`, `analyzer/test_outcomes.py` |
| [W18](W18.md) | The rate of heavy bit errors goes to and fro | wrong answer | `localizer/test_what_is_said.py` |
| [W19](W19.md) | A leaf's outages above policed ToRs are never alerted | late or missed | `localizer/test_loud_faults.py` |
| [W20](W20.md) | Lossy mirrors beside faults that eat copies cost 167 s of CPU for 25 s | crash or hang | `localizer/test_bounded_work.py` |
| [W21](W21.md) | The checker did not look at an alert's direction, class or size | other | `lab/checks/test_checks.py` |
| [W22](W22.md) | The checker did not count updates, or a second alert for one link | other | `lab/checks/test_checks.py` |
| [W23](W23.md) | The checker left out two faults on one switch | other | `lab/checks/test_checks.py` |
| [W24](W24.md) | The checker missed pages during maintenance | other | `lab/checks/test_checks.py` |
| [W25](W25.md) | A fault that was never alerted counted as merely late | other | `lab/checks/test_checks.py` |
| [W26](W26.md) | Three of the checker's excuses reached further than their causes | other | `lab/checks/test_checks.py` |
| [W27](W27.md) | The checker forbade `down` for a black hole that takes everything | other | `lab/checks/test_checks.py` |
| [W29](W29.md) | The checker demanded an all-clear for a part that no probe can cross | other | `lab/checks/test_checks.py` |
| [W30](W30.md) | A deep queue above hosts that drop nearly everything is paged as loss | wrong answer | `localizer/test_deep_queue.py` |
| [WIRE1](WIRE1.md) | A fault on a bundle's member that no loopback takes may get no alert | late or missed | `lab/sim/test_fabric_files.py` |
| [WIRE3](WIRE3.md) | Near a prober's own switches, an alert may name a link for a whole switch, or the reverse | wrong answer | `lab/sim/test_fabric_files.py`, `lab/sim/test_same_packets.py` |
| [WIRE4](WIRE4.md) | A dead member of a bundle is paged as a slight black hole, or a full queue | wrong answer | `lab/sim/test_fabric_files.py` |
| [WIRE6](WIRE6.md) | A prober with one working leaf misses a far ToR's loss that takes the copies | late or missed | `lab/sim/test_fabric_files.py` |
| [WRG1](WRG1.md) | A faulty switch reads healthy where the news of its losses is lost | wrong answer | `lab/sim/test_unheard_losses.py`, `localizer/test_unheard.py` |
| [WRG2](WRG2.md) | A bonded ToR that only stops loopbacks is paged for what its partner eats | wrong answer | `lab/sim/test_bonded_pairs.py`, `lab/sim/test_piled_up_trouble.py` |
| [WRG3](WRG3.md) | A leaf is paged for late replies that are given another probe's path | wrong answer | `analyzer/test_evidence.py` |
| [WRG4](WRG4.md) | A sound pod gets `ambiguous_loss` for large packets of one class | wrong answer | `lab/sim/test_true_notices.py` |
| [WRG5](WRG5.md) | Localizers that fail in turn hand on a notice for ever | wrong answer | `lab/sim/test_notices_at_a_takeover.py` |
| [WRG6](WRG6.md) | A host that is switched off while it is stalled is called silent | wrong answer | `lab/sim/test_busy_hosts_at_a_failover.py` |
| [WRG7](WRG7.md) | A ToR reads healthy while one of its ports has `last_hop_loss` | wrong answer | `lab/sim/test_host_ports.py` |
| [WRG8](WRG8.md) | A sound bundle is paged for a border's losses, because routing gives its plane less | wrong answer | `localizer/test_short_bundle.py` |
| [X1](X1.md) | The localizer takes a minute for one second's work | crash or hang | `localizer/test_bounded_work.py` |
| [X2](X2.md) | Outcomes were once 22 s late in an audit | late or missed | `ledger/test_slow_ledger.py`, `ledger/test_kept_connections.py` |
| [X3](X3.md) | Stalled hosts and a lossy mirror page a sound ToR | wrong answer | `localizer/test_stalled_rack_lossy_mirror.py`, `lab/sim/test_sound_switches.py` |
| [X4](X4.md) | Beside a dead or very lossy switch, its sound neighbours are paged | wrong answer | `localizer/test_loud_neighbours.py`, `localizer/test_policed_echoes.py` |
| [X5](X5.md) | Congestion, a deep queue or a flapping link pages or warns as loss | wrong answer | see its file |
| [X6](X6.md) | A fault that is due a page stays a warning | late or missed | `localizer/test_crowding.py`, `localizer/test_rise_to_critical.py` |
| [X7](X7.md) | Loss and black holes are taken for each other | wrong answer | `localizer/test_black_holes.py` |
| [X8](X8.md) | Evidence that the wire does not bear out | wrong answer | `lab/sim/test_what_is_told.py` |
| [X9](X9.md) | False notices | wrong answer | `lab/sim/test_what_is_told.py`, `localizer/test_notices.py` |
| [X10](X10.md) | Alerts stay open over 60 s after their fault has ended | wrong answer | `localizer/test_all_clear.py` |
| [X11](X11.md) | A line chip that drops everything one way, with its copies, is never alerted | late or missed | `localizer/test_loud_faults.py` |
| [X14](X14.md) | The test of a swamped capture failed on a busy machine | other | `analyzer/test_swamped.py` |
| [XDP1](XDP1.md) | On a Linux bond, AF_XDP drops replies and copies, and counts nothing | wrong answer | `wire/test_xdp.py` |
| [XDP2](XDP2.md) | With zero copy, a full-size frame can come in two parts | wrong answer | `wire/test_xdp.py` |
| [XDP3](XDP3.md) | An analyzer takes ERSPAN that is addressed to another machine | other | `wire/test_xdp.py` |
| [TWIN2](TWIN2.md) | One of two causes that look alike gets no page | late or missed | `lab/sim/test_look_alikes.py` |
| [TWIN1](TWIN1.md) | Without IP-in-IP, a small fabric pages 1% loss of replies after 4 s | late or missed | `lab/sim/test_ecn.py` |
| [TWIN4](TWIN4.md) | Without IP-in-IP, a dead spine's alert lists loopbacks that a border refused | wrong answer | `lab/sim/test_heavy_loss.py` |

## Shown to be no bug, or gone with their code (13)

| ID | bug | kind | test |
| --- | --- | --- | --- |
| [BRD5](BRD5.md) | A configuration that shares the default archive folder starts no upgraded node | other | see its file |
| [BRP6](BRP6.md) | A new api node that returns pages again what a node of 0.2.0 had paged and cleared | wrong answer | none |
| [BRP10](BRP10.md) | Beside an api node of 0.2.0, each new alert pages twice | other | none |
| [CELL3](CELL3.md) | With several cells, a leaf beside a lossy spine reads partial for a while | other | `lab/sim/test_above_the_pods.py` |
| [DAT7](DAT7.md) | An api node of 0.2.0 drops the part of a webhook's backlog beyond 2,000 events | late or missed | none |
| [EXP1](EXP1.md) | By experiments, a black hole or outage on the way up is never paged without IP-in-IP | late or missed | see its file |
| [EXP2](EXP2.md) | By experiments, sound parts are paged | wrong answer | see its file |
| [EXP3](EXP3.md) | By experiments, a switch with a faulty link reads healthy | wrong answer | see its file |
| [R11](R11.md) | A crash of an analyzer restarts its localizer too | other | none yet |
| [ROLL1](ROLL1.md) | After an upgrade and a restart of Alertmanager, an earlier page of 0.2.0 gets no all-clear | wrong answer | none |
| [ROLL4](ROLL4.md) | An open alert of 0.2.0 pages again on upgrading, if Alertmanager's clock is behind | other | none |
| [S23](S23.md) | One plan of store failures took 15.3 s to resume | late or missed | none yet |
| [W28](W28.md) | Faults that no loopback can reach were due | other | `lab/sim/test_campaigns.py` |
