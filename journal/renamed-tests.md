# Renamed tests

These names continued the name of the test before them, or said "it" for something that only the file's docstring named.
Only the names changed: a script checked that each file's syntax tree was otherwise the same, docstrings aside.

| file | was | is |
| --- | --- | --- |
| analyzer/test_batches_opened_late.py | `test_such_a_batch_gets_its_true_outcomes` | `test_a_batch_that_is_opened_late_gets_its_true_outcomes` |
| analyzer/test_evidence.py | `test_but_a_lost_copy_before_a_silent_host_is_no_drop` | `test_a_lost_copy_before_a_silent_host_is_no_drop` |
| analyzer/test_sealer_backlog.py | `test_it_keeps_only_so_many_seals_in_reserve` | `test_a_sealer_keeps_only_so_many_seals_in_reserve` |
| analyzer/test_solitude.py | `test_it_stands_aside_only_when_it_is_of_no_use` | `test_an_analyzer_stands_aside_only_when_it_is_of_no_use` |
| analyzer/test_solitude.py | `test_its_own_pause_does_not_count` | `test_an_analyzers_own_pause_does_not_count_as_being_cut_off` |
| analyzer/test_stutter.py | `test_it_rests_from_its_second_pause_until_it_has_run_steadily` | `test_an_analyzer_rests_from_its_second_pause_until_it_has_run_steadily` |
| analyzer/test_stutter.py | `test_it_does_not_rest_without_half_of_the_analyzers` | `test_an_analyzer_does_not_rest_without_half_of_the_others` |
| analyzer/test_stutter.py | `test_it_comes_back_for_good_when_the_others_fail_or_rest_too` | `test_a_resting_analyzer_comes_back_for_good_when_the_others_fail_or_rest_too` |
| analyzer/test_usual_copies.py | `test_with_any_one_bit_flipped_and_cut_to_any_length` | `test_both_readers_agree_with_any_one_bit_flipped_and_at_any_length` |
| analyzer/test_verdict.py | `test_nor_do_those_of_large_loopbacks_which_are_shorter_at_the_tor` | `test_copies_of_large_loopbacks_which_are_shorter_at_the_tor_do_not_speak_for_large_probes` |
| analyzer/test_verdict.py | `test_nor_do_large_ones_from_before_the_way_here_grew_too_narrow` | `test_large_copies_from_before_the_way_grew_too_narrow_do_not_speak_for_later_ones` |
| analyzer/test_waiting.py | `test_its_own_pause_is_no_wait_and_a_look_asked_for_long_ago_is_dropped` | `test_an_analyzers_own_pause_is_no_wait_and_a_look_asked_for_long_ago_is_dropped` |
| analyzer/test_waiting.py | `test_nor_for_one_that_is_gone` | `test_a_look_does_not_wait_for_a_capture_that_is_gone` |
| analyzer/test_waiting.py | `test_it_says_that_it_is_joining_for_as_long_as_its_start_leaves_lost_probes_undecided` | `test_an_analyzer_says_that_it_is_joining_for_as_long_as_its_start_leaves_lost_probes_undecided` |
| api/test_api.py | `test_without_a_ledger_it_is_blind_and_confirms_nothing` | `test_without_a_ledger_an_api_node_is_blind_and_confirms_nothing` |
| api/test_api.py | `test_it_is_not_ready_while_an_analyzer_that_has_just_started_takes_over_its_share` | `test_the_cluster_is_not_ready_while_an_analyzer_that_has_just_started_takes_over_its_share` |
| api/test_given_up_requests.py | `test_nor_does_it_undo_a_later_change_for_a_request_that_waited_behind_thousands_of_connections` | `test_a_request_that_waited_behind_thousands_of_connections_undoes_no_later_change` |
| api/test_largest_requests.py | `test_so_is_one_of_many_fields_and_the_longest_topology` | `test_a_body_of_many_fields_and_the_longest_topology_are_refused_cheaply` |
| api/test_late_requests.py | `test_it_has_no_warning_on_a_sound_fabric_unless_its_client_does_not_wait` | `test_maintenance_has_no_warning_on_a_sound_fabric_unless_its_client_does_not_wait` |
| api/test_moved_alerts.py | `test_so_do_a_switchs_past_a_probe_and_what_a_webhook_reads` | `test_a_switchs_past_a_probe_and_a_webhooks_events_read_the_same_after_the_move` |
| api/test_moved_alerts.py | `test_and_the_webhook_is_told_which_events_it_has_missed` | `test_a_webhook_is_told_which_events_it_has_missed_with_a_lost_file` |
| api/test_old_alerts.py | `test_and_so_are_each_switchs_past_ones` | `test_each_switchs_past_alerts_are_as_the_whole_feed_gives_them` |
| api/test_old_topologies.py | `test_it_is_read_with_its_own_topology_from_the_ledger_and_then_from_the_archive` | `test_an_old_probe_is_read_with_its_own_topology_from_the_ledger_and_then_from_the_archive` |
| api/test_old_topologies.py | `test_it_leaves_the_archive_only_after_the_outcomes_of_its_time` | `test_a_topology_leaves_the_archive_only_after_the_outcomes_of_its_time` |
| api/test_old_topologies.py | `test_if_that_was_never_stored_every_reader_is_told` | `test_every_reader_is_told_if_a_probes_topology_was_never_stored` |
| api/test_old_topologies.py | `test_nor_does_one_that_the_disk_can_neither_read_nor_replace_keep_later_ones_out` | `test_a_topology_that_the_disk_can_neither_read_nor_replace_keeps_no_later_one_out` |
| api/test_standing_in.py | `test_it_lends_only_what_the_ledger_would_have_taken` | `test_an_api_node_lends_only_what_the_ledger_would_have_taken` |
| api/test_standing_in.py | `test_it_lends_nothing_from_a_request_to_pause_until_it_has_read_the_ledger_again` | `test_an_api_node_lends_nothing_from_a_request_to_pause_until_it_has_read_the_ledger_again` |
| api/test_standing_in.py | `test_without_its_disk_it_lends_nothing_and_still_takes_an_alert` | `test_without_its_disk_an_api_node_lends_nothing_and_still_takes_an_alert` |
| api/test_standing_in.py | `test_it_lends_though_its_disk_has_filled_since_it_started` | `test_an_api_node_lends_though_its_disk_has_filled_since_it_started` |
| api/test_strangers.py | `test_without_tokens_it_tells_nothing_to_a_page_whose_name_was_pointed_at_loopback` | `test_without_tokens_the_api_tells_nothing_to_a_page_whose_name_was_pointed_at_loopback` |
| api/test_strangers.py | `test_without_tokens_such_a_page_cannot_silence_a_switch` | `test_without_tokens_a_page_whose_name_was_pointed_at_loopback_cannot_silence_a_switch` |
| api/test_strangers.py | `test_so_has_one_that_closes_the_connection_afterwards` | `test_a_client_that_offers_http_2_and_then_closes_the_connection_has_its_body_read` |
| api/test_unnoted_restore.py | `test_nor_if_note_restore_is_run_only_then` | `test_no_reader_skips_anything_if_note_restore_is_run_only_after_new_writes` |
| api/web/test_agreement.py | `test_its_alerts_stay_while_a_restarted_node_has_yet_to_read_the_ledger` | `test_the_consoles_alerts_stay_while_a_restarted_node_has_yet_to_read_the_ledger` |
| api/web/test_clicks.py | `test_not_confirmed_goes_once_the_acknowledgement_shows` | `test_the_words_not_confirmed_go_once_the_acknowledgement_shows` |
| api/web/test_host.py | `test_nor_is_one_whose_traffic_can_cross_a_link_that_is_not_probed` | `test_a_server_whose_traffic_can_cross_a_link_that_is_not_probed_is_not_clear` |
| api/web/test_host.py | `test_nor_is_one_with_a_port_that_is_not_probed` | `test_a_server_with_a_port_that_is_not_probed_is_not_clear` |
| api/web/test_left_out.py | `test_so_does_the_page` | `test_the_page_counts_a_left_out_switch_as_coverage_does` |
| api/web/test_what_is_claimed.py | `test_it_has_the_measured_table_and_says_only_where_copies_stop` | `test_an_alerts_page_has_the_measured_table_and_says_only_where_copies_stop` |
| base/test_failing_threads.py | `test_but_it_goes_on_when_its_log_cannot_be_written` | `test_a_node_goes_on_when_its_log_cannot_be_written` |
| cli/test_careless_commands.py | `test_nor_from_another_authoritys_key` | `test_keys_make_issues_nothing_from_another_authoritys_key` |
| cli/test_inventory.py | `test_it_applies_again_only_what_a_restore_took_back` | `test_a_repeating_import_applies_again_only_what_a_restore_took_back` |
| cli/test_label_tables.py | `test_it_reads_as_a_clean_one_does` | `test_a_spreadsheets_export_reads_as_a_clean_table_does` |
| cli/test_obstacles.py | `test_so_has_one_on_eos` | `test_a_session_that_eos_would_not_change_has_to_be_undone_first` |
| cli/test_plan.py | `test_it_needs_a_topology_or_a_configuration` | `test_plan_needs_a_topology_or_a_configuration` |
| cli/test_switches.py | `test_nor_a_rule_above_the_highest_priority` | `test_the_operators_table_gets_no_rule_above_the_highest_priority` |
| cli/test_switches.py | `test_nor_does_any_when_the_disk_fills` | `test_no_file_is_left_when_the_disk_fills` |
| cli/test_switches.py | `test_nor_does_an_address` | `test_an_address_adds_no_command_and_takes_away_no_filter` |
| cli/test_switches.py | `test_so_is_that_of_another_switch` | `test_the_running_config_of_another_switch_is_refused` |
| cluster/test_newcomer.py | `test_it_is_met_once_it_is_heard_and_not_at_each_nodes_own_next_look` | `test_a_new_node_is_met_once_it_is_heard_and_not_at_each_nodes_own_next_look` |
| lab/linux/test_linux_clos.py | `test_so_it_is_in_ipv6_routed_by_frr` | `test_a_lossy_spine_is_named_in_time_in_ipv6_routed_by_frr` |
| lab/network/test_bytes.py | `test_neither_answers_a_bad_checksum` | `test_neither_the_lab_nor_linux_answers_a_bad_checksum` |
| lab/network/test_switches.py | `test_only_long_packets` | `test_a_fault_may_take_only_long_packets` |
| lab/sim/test_alert_life.py | `test_but_not_while_that_link_still_loses` | `test_a_links_alert_does_not_end_while_it_still_loses_though_its_far_end_has_no_mirror` |
| lab/sim/test_alert_life.py | `test_nor_for_corruption_that_only_the_switchs_own_copies_showed` | `test_no_all_clear_is_given_for_corruption_that_only_a_stopped_mirrors_copies_showed` |
| lab/sim/test_alert_life.py | `test_nor_for_large_packets_on_links_that_are_named_from_their_tors` | `test_small_replies_give_no_all_clear_for_large_packets_on_links_that_are_named_from_their_tors` |
| lab/sim/test_alert_life.py | `test_but_they_do_for_one_that_lost_replies_too` | `test_small_replies_give_an_all_clear_for_an_uplink_that_lost_replies_too` |
| lab/sim/test_alert_life.py | `test_so_is_a_black_hole_that_is_named_from_that_leaf` | `test_a_black_hole_that_is_named_from_a_leaf_that_goes_dark_is_cleared_only_if_mended` |
| lab/sim/test_back_but_dead.py | `test_it_is_paged_at_once_and_its_neighbours_are_not` | `test_a_switch_that_comes_back_dead_is_paged_at_once_and_its_neighbours_are_not` |
| lab/sim/test_below_a_drained_leaf.py | `test_or_with_its_last_link_where_no_detour_can_get_to_it` | `test_a_dead_tor_is_paged_with_its_last_link_where_no_detour_can_get_to_it` |
| lab/sim/test_below_a_drained_leaf.py | `test_so_it_is_on_the_way_up` | `test_a_last_link_that_is_lossy_on_the_way_up_is_paged` |
| lab/sim/test_beside_a_dark_leaf.py | `test_its_alert_is_not_narrowed_to_the_other_link_nor_resolved_when_that_is_shut` | `test_a_tors_alert_is_not_narrowed_to_the_other_link_nor_resolved_when_that_is_shut` |
| lab/sim/test_bonded_pairs.py | `test_when_both_die_no_listed_probe_is_said_to_have_gone_to_the_wrong_one` | `test_when_both_tors_die_no_listed_probe_is_said_to_have_gone_to_the_wrong_one` |
| lab/sim/test_bonded_pairs.py | `test_nor_is_it_put_on_that_partner_or_a_leaf_when_their_copies_go_missing` | `test_what_a_tor_eats_is_not_put_on_its_partner_or_a_leaf_when_their_copies_go_missing` |
| lab/sim/test_busy_hosts_at_a_failover.py | `test_nor_when_its_one_answer_between_two_stalls_went_to_that_prober` | `test_a_busy_host_is_not_called_silent_when_its_one_answer_between_two_stalls_went_to_a_dead_prober` |
| lab/sim/test_busy_hosts_at_a_failover.py | `test_nor_when_the_stores_have_had_no_quorum` | `test_a_busy_host_is_not_called_silent_when_the_stores_have_had_no_quorum` |
| lab/sim/test_busy_hosts_at_a_failover.py | `test_nor_when_the_budget_lets_it_be_probed_only_every_few_seconds_but_one_that_is_silent_is` | `test_where_hosts_are_probed_only_every_few_seconds_a_silent_one_is_called_so_and_a_busy_one_is_not` |
| lab/sim/test_changing_topology.py | `test_so_does_one_that_the_last_release_wrote` | `test_the_last_releases_alert_for_a_link_to_a_dead_prober_outlasts_a_change` |
| lab/sim/test_claims.py | `test_it_is_told_once_and_truly` | `test_a_fault_is_told_once_and_truly` |
| lab/sim/test_clear_under_a_stall.py | `test_its_alert_stays_open` | `test_a_tors_alert_stays_open_while_its_hosts_stall` |
| lab/sim/test_clear_under_a_stall.py | `test_it_stays_open_though_the_topology_wrongly_says_that_copies_are_numbered` | `test_a_tors_alert_stays_open_though_the_topology_wrongly_says_that_copies_are_numbered` |
| lab/sim/test_cut_off_in_a_gap.py | `test_so_it_is_after_a_second_gap_that_came_before_the_page` | `test_a_tor_that_eats_all_for_its_hosts_is_paged_after_a_second_gap_that_came_before_the_page` |
| lab/sim/test_cut_off_in_a_gap.py | `test_so_it_is_if_every_localizer_was_restarted` | `test_a_tor_that_eats_all_for_its_hosts_is_paged_if_every_localizer_was_restarted` |
| lab/sim/test_cut_off_in_a_gap.py | `test_nor_is_one_whose_rack_was_never_reached` | `test_the_tor_of_a_rack_that_was_never_reached_is_not_paged` |
| lab/sim/test_cut_off_pod.py | `test_nor_for_a_class_that_they_all_drop` | `test_no_leaf_is_paged_for_a_class_that_all_its_tors_drop` |
| lab/sim/test_cut_off_pod.py | `test_nor_for_the_mtu_of_one_class` | `test_no_leaf_is_paged_for_the_mtu_of_one_class_at_all_its_tors` |
| lab/sim/test_cut_off_pod.py | `test_and_so_is_the_one_tor_that_does_not_come_back_with_its_pod` | `test_the_one_tor_that_does_not_come_back_with_its_pod_is_paged` |
| lab/sim/test_cut_off_pod.py | `test_their_tors_are_not_called_out_of_service` | `test_tors_below_leaves_that_drop_everything_are_not_called_unreachable` |
| lab/sim/test_dark_pod.py | `test_it_gets_none_if_they_are_only_switched_off` | `test_a_pod_gets_no_page_if_its_switches_are_only_switched_off` |
| lab/sim/test_dead_beside_a_shut_uplink.py | `test_it_is_paged_itself_and_not_as_a_black_hole_or_just_a_link` | `test_a_dead_tor_is_paged_itself_and_not_as_a_black_hole_or_just_a_link` |
| lab/sim/test_dead_twins.py | `test_with_one_in_maintenance_they_share_one_true_page` | `test_twins_of_which_one_is_in_maintenance_share_one_true_page` |
| lab/sim/test_dead_twins.py | `test_if_both_die_both_are_paged_within_three_seconds` | `test_twins_that_both_die_are_both_paged_within_three_seconds` |
| lab/sim/test_ecn.py | `test_it_does_not_once_loopbacks_are_lost_there_too` | `test_a_page_lists_no_queue_once_loopbacks_are_lost_there_too` |
| lab/sim/test_fabric_files.py | `test_and_so_it_is_behind_policed_mirrors` | `test_quiet_loss_at_an_empty_racks_tor_is_paged_behind_policed_mirrors` |
| lab/sim/test_failing_trials.py | `test_it_holds_no_other_page_and_pages_as_blind` | `test_a_trial_that_keeps_failing_holds_no_other_page_and_pages_as_blind` |
| lab/sim/test_failures.py | `test_nor_by_a_standby_that_takes_over_after_that` | `test_a_standby_does_not_clear_a_fault_for_a_spell_that_fell_in_a_loss_of_quorum` |
| lab/sim/test_failures.py | `test_nor_for_a_spell_that_fell_in_a_restart_of_the_only_localizer` | `test_a_fault_is_not_cleared_for_a_spell_that_fell_in_a_restart_of_the_only_localizer` |
| lab/sim/test_failures.py | `test_nor_by_one_that_comes_back_later_and_takes_the_lead` | `test_a_localizer_that_comes_back_later_and_takes_the_lead_does_not_clear_a_fault_for_a_missed_spell` |
| lab/sim/test_failures.py | `test_nor_for_a_spell_that_fell_in_a_gap_of_two_seconds` | `test_a_fault_is_not_cleared_for_a_spell_that_fell_in_a_gap_of_two_seconds` |
| lab/sim/test_failures.py | `test_but_not_if_it_has_turned_into_other_loss_meanwhile` | `test_a_black_hole_that_turned_into_other_loss_during_a_restart_is_no_longer_called_one` |
| lab/sim/test_flapping_last_hop.py | `test_it_does_not_read_healthy_between_its_spells` | `test_a_flapping_tor_does_not_read_healthy_between_its_spells` |
| lab/sim/test_flapping_last_hop.py | `test_nor_if_its_spells_are_short_or_its_prober_has_no_other_rack` | `test_a_flapping_tor_is_not_healthy_if_its_spells_are_short_or_its_prober_has_no_other_rack` |
| lab/sim/test_full_size_packets.py | `test_it_is_paged_in_time` | `test_loss_of_only_full_size_packets_is_paged_in_time` |
| lab/sim/test_full_size_packets.py | `test_so_is_such_loss_just_above_a_tor` | `test_loss_of_only_full_size_packets_just_above_a_tor_is_paged_in_time` |
| lab/sim/test_full_size_packets.py | `test_neither_of_two_such_spines_reads_healthy` | `test_neither_of_two_spines_that_drop_full_size_packets_reads_healthy` |
| lab/sim/test_full_size_packets.py | `test_nor_for_that_of_anothers_link_which_is_paged_in_time` | `test_a_spine_that_cannot_copy_full_size_packets_is_not_named_for_anothers_link_which_is_paged_in_time` |
| lab/sim/test_full_size_packets.py | `test_nor_does_a_spine_that_drops_the_least_that_is_due` | `test_a_spine_that_drops_the_least_that_is_due_does_not_read_healthy` |
| lab/sim/test_hard_to_place.py | `test_it_is_paged` | `test_a_fault_that_is_hard_to_place_is_paged` |
| lab/sim/test_hard_to_place.py | `test_but_that_tor_is_not_paged_for_one_at_the_far_end_of_an_uplink` | `test_a_tor_that_ends_no_ip_in_ip_is_not_paged_for_a_black_hole_at_the_far_end_of_an_uplink` |
| lab/sim/test_heavy_loss.py | `test_its_alert_lists_no_loopback_that_a_border_refused` | `test_a_dead_spines_alert_lists_no_loopback_that_a_border_refused` |
| lab/sim/test_held_for_maintenance.py | `test_it_is_paged_when_its_maintenance_ends` | `test_a_switch_that_broke_in_maintenance_is_paged_when_that_ends` |
| lab/sim/test_held_for_maintenance.py | `test_nor_is_one_without_ip_in_ip_whose_other_uplink_is_shut` | `test_a_tor_without_ip_in_ip_whose_other_uplink_is_shut_is_not_paged_for_a_leaf_in_maintenance` |
| lab/sim/test_held_for_maintenance.py | `test_but_it_is_for_its_own_loss_while_one_leaf_is_in_service` | `test_a_tor_is_paged_for_its_own_loss_while_one_leaf_is_in_service` |
| lab/sim/test_ipv6.py | `test_so_few_losses_from_above_as_a_sound_switch_has_do_not_hold_back_a_page_for_east_west` | `test_a_sound_switchs_few_losses_from_above_do_not_hold_back_a_page_for_east_west` |
| lab/sim/test_large_standby.py | `test_it_takes_over_within_a_second_and_pages_each_fault_once` | `test_a_standby_takes_over_within_a_second_and_pages_each_fault_once` |
| lab/sim/test_last_hop_outages.py | `test_it_is_paged` | `test_a_tor_with_short_outages_towards_its_hosts_is_paged` |
| lab/sim/test_last_tor_of_a_pod.py | `test_it_is_paged_if_it_dies` | `test_the_last_tor_of_a_pod_is_paged_if_it_dies` |
| lab/sim/test_last_tor_of_a_pod.py | `test_it_is_paged_if_it_dies_below_a_dead_leaf` | `test_the_last_tor_of_a_pod_is_paged_if_it_dies_below_a_dead_leaf` |
| lab/sim/test_last_tor_of_a_pod.py | `test_nor_is_one_that_is_switched_off_beside_a_dead_one` | `test_a_tor_that_is_switched_off_beside_a_dead_one_is_not_paged` |
| lab/sim/test_last_tor_of_a_pod.py | `test_so_is_its_pods_only_one` | `test_a_pods_only_tor_is_paged_when_it_dies_without_any_ip_in_ip` |
| lab/sim/test_look_alikes.py | `test_not_even_if_it_answers_no_ping` | `test_a_tor_that_still_forwards_is_not_paged_even_if_it_answers_no_ping` |
| lab/sim/test_lossy_prober.py | `test_it_stands_down_in_a_fleet_of_several_cells_and_takes_its_racks_back_once_it_is_mended` | `test_a_lossy_prober_stands_down_in_a_fleet_of_several_cells_and_takes_its_racks_back_once_mended` |
| lab/sim/test_lossy_prober.py | `test_it_stands_down_among_a_few_racks_too` | `test_a_lossy_prober_stands_down_among_a_few_racks_too` |
| lab/sim/test_lossy_prober.py | `test_it_takes_all_the_racks_when_the_only_sound_prober_dies` | `test_a_lossy_prober_takes_all_the_racks_when_the_only_sound_one_dies` |
| lab/sim/test_nearly_dead.py | `test_it_is_paged_at_once` | `test_a_nearly_dead_tor_is_paged_at_once` |
| lab/sim/test_no_ip_in_ip.py | `test_and_so_is_one_from_a_top_switch_whether_it_is_dead_one_way_or_both` | `test_a_link_from_a_top_switch_is_alerted_whether_it_is_dead_one_way_or_both` |
| lab/sim/test_no_tunnels.py | `test_so_it_is_after_a_prober_restarts` | `test_every_switch_reads_partial_and_what_is_untested_is_said_after_a_prober_restarts` |
| lab/sim/test_notices_at_a_takeover.py | `test_nor_is_a_top_switch_whose_mirror_stops_before_its_twins_has_been_measured` | `test_a_top_switch_whose_mirror_stops_before_its_twins_was_measured_is_not_handed_on_as_off` |
| lab/sim/test_off_across_a_restart.py | `test_it_is_still_known_to_be_off_and_only_its_twin_is_paged` | `test_after_a_restart_a_switch_is_still_known_to_be_off_and_only_its_twin_is_paged` |
| lab/sim/test_off_across_a_restart.py | `test_so_is_one_that_comes_back_dead_beside_its_dead_twin_while_it_is_watched` | `test_a_switch_that_comes_back_dead_beside_its_dead_twin_while_it_is_watched_is_paged` |
| lab/sim/test_off_across_a_restart.py | `test_it_is_known_to_be_off_though_it_is_in_maintenance_and_its_twin_that_dies_in_the_gap_is_paged` | `test_a_switch_in_maintenance_is_known_to_be_off_and_its_twin_that_dies_in_the_gap_is_paged` |
| lab/sim/test_off_across_a_restart.py | `test_it_is_still_known_to_be_off_if_its_maintenance_ends_in_the_gap` | `test_a_switch_is_still_known_to_be_off_if_its_maintenance_ends_in_the_gap` |
| lab/sim/test_on_some_seeds.py | `test_that_chip_is_not_told_as_one_of_its_links` | `test_a_chip_that_carries_a_leafs_only_uplink_is_not_told_as_one_of_its_links` |
| lab/sim/test_policed_chip.py | `test_its_alert_goes_on_naming_the_chip` | `test_an_alert_goes_on_naming_the_chip_once_its_switch_polices_ip_in_ip` |
| lab/sim/test_restored_alerts.py | `test_and_if_its_fault_has_come_back_that_is_a_new_alert` | `test_a_fault_that_has_come_back_after_a_restored_alert_was_resolved_is_a_new_alert` |
| lab/sim/test_restored_beside_trouble.py | `test_and_a_later_fault_does_not_inherit_its_acknowledgement` | `test_a_later_fault_does_not_inherit_a_restored_alerts_acknowledgement` |
| lab/sim/test_side_by_side.py | `test_it_is_paged_too_if_that_was_the_leafs_only_spine` | `test_a_dead_tor_is_paged_below_its_leafs_only_spine_which_is_dead_too` |
| lab/sim/test_side_by_side.py | `test_and_not_for_one_link_then_either` | `test_a_dead_tor_below_its_leafs_only_and_dead_spine_is_not_put_on_one_link` |
| lab/sim/test_side_by_side.py | `test_but_it_is_if_only_that_link_is_dead` | `test_a_tors_dead_link_below_a_dead_spine_is_named_as_a_link` |
| lab/sim/test_side_by_side.py | `test_that_tor_gets_a_notice` | `test_a_tor_without_a_mirror_that_drops_replies_gets_a_notice` |
| lab/sim/test_side_by_side.py | `test_it_is_paged_for_far_less_if_the_tor_loses_only_at_its_hosts` | `test_a_leaf_is_paged_for_far_less_east_west_loss_if_the_alerted_tor_loses_only_at_its_hosts` |
| lab/sim/test_side_by_side.py | `test_and_for_far_more_if_the_tor_loses_loopbacks_too` | `test_a_leaf_is_paged_for_far_more_east_west_loss_if_the_alerted_tor_loses_loopbacks_too` |
| lab/sim/test_side_by_side.py | `test_nor_does_it_read_healthy_if_both_lose_about_as_much` | `test_a_leaf_does_not_read_healthy_if_it_and_the_alerted_tor_lose_about_as_much` |
| lab/sim/test_side_by_side.py | `test_nor_if_it_loses_far_less` | `test_a_leaf_does_not_read_healthy_if_it_loses_far_less_than_the_alerted_tor` |
| lab/sim/test_simulation.py | `test_so_it_is_where_the_first_was_named_from_their_common_end` | `test_a_second_bad_link_is_alerted_where_the_first_was_named_from_their_common_end` |
| lab/sim/test_sound_gear.py | `test_nor_is_a_whole_pod_of_them` | `test_a_whole_pod_of_dark_tors_that_answer_is_not_paged` |
| lab/sim/test_sound_gear.py | `test_nor_one_in_a_fabric_of_several_cells` | `test_a_dark_tor_that_answers_is_not_paged_in_a_fabric_of_several_cells` |
| lab/sim/test_sound_gear.py | `test_so_is_the_page_for_a_spine_that_goes_off_just_as_its_twin_begins_to_drop_its_share` | `test_the_page_is_true_for_a_spine_that_goes_off_just_as_its_twin_begins_to_drop_its_share` |
| lab/sim/test_sound_switches.py | `test_but_twins_that_die_together_are_not_let_off_so` | `test_twins_that_die_together_are_not_taken_to_be_off` |
| lab/sim/test_sound_switches.py | `test_and_both_of_them_are_paged` | `test_twins_that_die_together_are_both_paged` |
| lab/sim/test_sound_switches.py | `test_without_them_the_page_says_that_the_tor_is_dead_or_off` | `test_without_egress_copies_the_page_says_that_the_tor_is_dead_or_off` |
| lab/sim/test_stopped_tors.py | `test_not_even_if_it_answers_no_ping` | `test_a_sound_tor_whose_hosts_go_off_as_its_mirror_gets_worse_is_not_paged_even_if_it_answers_no_ping` |
| lab/sim/test_stopped_tors.py | `test_nor_if_its_mirror_then_both_lags_and_loses_most_copies` | `test_a_sound_tor_is_not_paged_if_its_hosts_go_down_as_its_mirror_lags_and_loses_most_copies` |
| lab/sim/test_stopped_tors.py | `test_nor_if_its_hosts_go_down_as_it_begins_to_end_one_loopback_a_second` | `test_a_sound_tor_is_not_paged_if_its_hosts_go_down_as_it_begins_to_end_one_loopback_a_second` |
| lab/sim/test_stops.py | `test_but_not_one_whose_mirror_stops_after_its_rack_went_off` | `test_a_tor_whose_mirror_stops_after_its_rack_went_off_is_not_paged` |
| lab/sim/test_stutters.py | `test_and_so_they_are_on_other_seeds` | `test_tors_with_gaps_in_their_copies_are_alerted_in_time_on_other_seeds` |
| lab/sim/test_total_loss.py | `test_so_it_is_where_the_leaf_has_several_uplinks_left` | `test_a_leafs_loss_beside_a_dead_spine_is_named_where_it_has_several_uplinks_left` |
| lab/sim/test_true_notices.py | `test_nor_is_a_leaf_whose_last_spine_dies` | `test_a_leaf_whose_last_spine_dies_is_not_said_to_end_no_ip_in_ip` |
| lab/sim/test_true_notices.py | `test_nor_is_one_that_is_back_with_no_mirror_and_no_ip_in_ip` | `test_a_spine_that_is_back_with_no_mirror_and_no_ip_in_ip_is_not_called_off` |
| lab/sim/test_twin_leaves.py | `test_at_equal_rates_the_pod_has_a_notice_that_stays` | `test_leaves_that_lose_at_equal_rates_give_their_pod_a_notice_that_stays` |
| lab/sim/test_twin_leaves.py | `test_at_unequal_rates_the_worse_is_paged` | `test_the_worse_of_two_leaves_that_lose_at_unequal_rates_is_paged` |
| lab/sim/test_two_causes_or_one.py | `test_nor_does_one_that_keeps_going_off_below_a_tor_that_ends_little_ip_in_ip` | `test_a_rack_that_keeps_going_off_below_a_tor_that_ends_little_ip_in_ip_pages_nobody` |
| lab/sim/test_two_causes_or_one.py | `test_nor_is_a_leaf_that_eats_all_on_the_way_up_where_no_switch_ends_ip_in_ip` | `test_a_leaf_that_eats_all_on_the_way_up_is_not_called_down_where_no_switch_ends_ip_in_ip` |
| lab/sim/test_two_causes_or_one.py | `test_it_is_not_for_its_leafs_loss_and_as_much_at_its_hosts` | `test_a_tor_is_not_named_for_its_leafs_loss_and_as_much_at_its_hosts` |
| lab/sim/test_two_classes.py | `test_its_alert_stops_naming_the_first_class` | `test_an_alert_stops_naming_the_first_class_once_a_second_loses_too` |
| lab/sim/test_unlisted_switch.py | `test_its_neighbours_are_not_named_for_what_it_loses` | `test_an_unlisted_switchs_neighbours_are_not_named_for_what_it_loses` |
| lab/sim/test_unlisted_switch.py | `test_nor_are_they_while_the_mirrors_miss_many_copies` | `test_an_unlisted_switchs_neighbours_are_not_named_while_the_mirrors_miss_many_copies` |
| lab/sim/test_unlisted_switch.py | `test_nor_are_they_beside_a_listed_leaf_with_no_mirror` | `test_an_unlisted_switchs_neighbours_are_not_named_beside_a_listed_leaf_with_no_mirror` |
| lab/sim/test_unlisted_switch.py | `test_nor_are_they_while_the_mirrors_miss_most_copies` | `test_an_unlisted_switchs_neighbours_are_not_named_while_the_mirrors_miss_most_copies` |
| lab/sim/test_unlisted_switch.py | `test_nor_is_a_leaf_for_the_lone_replies_that_an_unlisted_spine_loses` | `test_a_leaf_is_not_named_for_the_lone_replies_that_an_unlisted_spine_loses` |
| lab/sim/test_unlisted_switch.py | `test_nor_are_its_tors_for_a_black_hole_that_lets_most_replies_by` | `test_an_unlisted_leafs_tors_are_not_named_for_a_black_hole_that_lets_most_replies_by` |
| lab/sim/test_unmet_faults.py | `test_its_all_clear_waits_until_it_is_back_in_use` | `test_an_all_clear_waits_until_the_faulty_part_is_back_in_use` |
| lab/sim/test_unplaced_loss.py | `test_but_that_leaf_is` | `test_a_leaf_without_ip_in_ip_is_named_for_its_black_hole` |
| lab/sim/test_unplaced_loss.py | `test_nor_is_the_other_leaf_paged_for_the_replies_that_it_eats_at_random` | `test_the_other_leaf_is_not_paged_for_the_replies_that_a_tor_eats_at_random` |
| lab/sim/test_unplaced_loss.py | `test_but_that_link_is_named_for_its_own_loss` | `test_a_tors_link_to_the_other_leaf_is_named_for_its_own_loss` |
| lab/sim/test_unplaced_loss.py | `test_and_that_leaf_for_what_it_loses_on_all_of_its_links_down` | `test_the_other_leaf_is_named_for_what_it_loses_on_all_of_its_links_down` |
| lab/sim/test_unplaced_loss.py | `test_nor_is_one_that_leaves_its_copies_missed` | `test_a_tors_black_hole_that_leaves_its_copies_is_not_missed` |
| lab/sim/test_unplaced_loss.py | `test_so_is_one_that_had_eaten_replies_itself` | `test_a_mended_leaf_that_had_eaten_replies_is_cleared_though_its_twin_now_does` |
| lab/sim/test_untested_parts.py | `test_so_it_does_when_that_probers_nic_stops_receiving` | `test_the_alert_for_a_link_to_a_prober_stays_open_when_that_probers_nic_stops_receiving` |
| lab/sim/test_untested_parts.py | `test_so_is_one_whose_leaves_drop_everything_for_it` | `test_a_pods_only_tor_is_paged_when_its_leaves_drop_everything_for_it` |
| lab/sim/test_working_day.py | `test_so_is_one_that_no_loopback_can_show` | `test_a_fault_that_no_loopback_can_show_is_alerted_in_time` |
| ledger/archive/test_held_up_archiver.py | `test_it_lists_no_file_of_seals_that_the_ledger_has_lost` | `test_a_held_up_archiver_lists_no_file_of_seals_that_the_ledger_has_lost` |
| ledger/archive/test_held_up_archiver.py | `test_it_also_notices_a_second_restore_of_the_same_backup` | `test_a_held_up_archiver_notices_a_second_restore_of_the_same_backup` |
| ledger/archive/test_held_up_archiver.py | `test_it_does_not_go_on_trimming_where_the_ledger_has_forgotten_that_it_began` | `test_an_archiver_does_not_go_on_trimming_where_the_ledger_has_forgotten_that_it_began` |
| ledger/archive/test_hung_archive.py | `test_it_holds_one_reader_for_a_few_seconds_and_no_other` | `test_a_hung_archive_holds_one_reader_for_a_few_seconds_and_no_other` |
| ledger/archive/test_shared_archive.py | `test_if_both_began_together_neither_drops_the_others_files` | `test_clusters_that_began_together_do_not_drop_each_others_files` |
| ledger/archive/test_shared_archive.py | `test_nor_does_a_query_count_the_others_outcomes` | `test_a_query_does_not_count_the_other_clusters_outcomes` |
| ledger/store/test_given_up_but_running.py | `test_so_it_does_at_loopback_addresses` | `test_a_restore_comes_up_beside_a_paused_store_at_loopback_addresses` |
| ledger/store/test_given_up_but_running.py | `test_and_so_it_does_if_the_paused_store_is_the_last` | `test_a_restore_comes_up_beside_a_paused_store_that_is_the_last` |
| ledger/store/test_one_damaged_disk.py | `test_its_entries_are_taken_once_the_sound_stores_disks_have_room_for_them` | `test_a_damaged_stores_entries_are_taken_once_the_sound_stores_disks_have_room_for_them` |
| ledger/store/test_one_damaged_disk.py | `test_its_entries_take_the_place_of_those_that_a_deposed_leader_logged_alone` | `test_a_damaged_stores_entries_take_the_place_of_those_that_a_deposed_leader_logged_alone` |
| ledger/store/test_operators_slips.py | `test_and_so_is_what_root_founds_or_gives_up` | `test_what_root_founds_or_gives_up_is_the_stores` |
| ledger/store/test_own_etcd.py | `test_its_old_revisions_do_not_stop_probing_for_good` | `test_an_own_etcds_old_revisions_do_not_stop_probing_for_good` |
| ledger/store/test_spreading_damage.py | `test_if_the_sound_one_restarts_before_they_are_compared_it_keeps_its_copy` | `test_the_sound_store_keeps_its_copy_if_it_restarts_before_they_are_compared` |
| ledger/store/test_spreading_damage.py | `test_if_a_damaged_one_restarts_before_that_its_copy_does_not_speak_against_the_sound_one` | `test_a_damaged_store_that_restarts_before_the_comparison_does_not_speak_against_the_sound_one` |
| ledger/store/test_spreading_damage.py | `test_nor_if_the_joining_guard_fails_before_it_has_seen_that` | `test_a_damaged_store_is_not_copied_if_the_joining_guard_fails_before_it_has_seen_the_leader_die` |
| ledger/test_ages.py | `test_they_are_kept_while_the_timelines_last_hour_is` | `test_a_removed_labels_hosts_are_kept_while_the_timelines_last_hour_is` |
| ledger/test_confirmed_topology.py | `test_whatever_happens_it_changes_only_when_asked_and_always_when_all_files_ask` | `test_the_topology_changes_only_when_asked_and_always_when_all_files_ask` |
| ledger/test_confirmed_topology.py | `test_nor_does_a_file_that_was_changed_before_such_a_repeat` | `test_a_file_that_was_changed_before_a_repeated_apply_does_not_undo_it` |
| ledger/test_controls.py | `test_it_does_not_wait_for_ever_for_a_node_that_is_down` | `test_a_prober_does_not_wait_for_ever_for_an_api_node_that_is_down` |
| ledger/test_controls.py | `test_so_are_a_lift_and_a_resume_that_many_changes_have_followed` | `test_a_lift_and_a_resume_that_many_changes_have_followed_are_made_again_after_a_restore` |
| ledger/test_countdown.py | `test_nor_does_one_that_comes_back_with_its_clock_ahead` | `test_a_node_that_comes_back_with_its_clock_ahead_does_not_end_maintenance_early` |
| ledger/test_damaged_day.py | `test_and_that_cures_it_though_the_damage_is_to_the_folder_of_all_marks` | `test_give_up_archive_cures_damage_to_the_folder_of_all_marks` |
| ledger/test_remembered.py | `test_it_is_written_only_with_a_view_that_is_not_refused` | `test_a_localizers_memory_is_written_only_with_a_view_that_is_not_refused` |
| ledger/test_remembered.py | `test_it_is_not_written_with_every_view` | `test_a_localizers_memory_is_not_written_with_every_view` |
| ledger/test_remembered.py | `test_it_outlives_a_loss_of_writes_and_then_says_so` | `test_a_localizers_memory_outlives_a_loss_of_writes_and_then_says_so` |
| localizer/alerts/test_growth.py | `test_nor_does_it_on_a_bundle_where_more_probes_have_come_to_take_the_bad_member` | `test_damage_on_a_bundle_does_not_page_again_because_more_probes_take_the_bad_member` |
| localizer/alerts/test_rise_to_critical.py | `test_nor_is_one_whose_rate_reads_under_half_of_the_critical_while_it_leans_that_way` | `test_a_warning_that_leans_towards_critical_is_not_said_again_though_its_rate_reads_under_half_of_that` |
| localizer/alerts/test_rise_to_critical.py | `test_so_is_a_warnings_but_only_while_its_loss_goes_on` | `test_a_warnings_rate_is_put_right_only_while_its_loss_goes_on` |
| localizer/alerts/test_rise_to_critical.py | `test_but_the_end_of_its_fault_is_not_told_as_a_lower_rate` | `test_the_end_of_a_fault_is_not_told_as_a_lower_rate` |
| localizer/alerts/test_rise_to_critical.py | `test_nor_is_the_background_that_follows_it` | `test_the_background_that_follows_a_fault_is_not_told_as_a_lower_rate` |
| localizer/alerts/test_rise_to_critical.py | `test_nor_is_a_link_by_proofs_that_only_lean_towards_its_chip` | `test_a_link_is_not_taken_back_by_proofs_that_only_lean_towards_its_chip` |
| localizer/alerts/test_shown_details.py | `test_nor_is_the_way_down_said_to_be_spared_where_its_losses_leave_no_copy_above` | `test_the_way_down_is_not_said_to_be_spared_where_its_losses_leave_no_copy_above` |
| localizer/alerts/test_what_is_said.py | `test_nor_because_the_others_got_through_before_the_fault_began` | `test_a_class_or_size_is_not_named_because_the_others_got_through_before_the_fault_began` |
| localizer/alerts/test_what_is_said.py | `test_nor_do_those_that_the_lower_switch_eats_as_they_leave_it` | `test_loopbacks_that_the_lower_switch_eats_as_they_leave_it_show_no_direction` |
| localizer/cells/test_seat.py | `test_only_a_change_in_its_own_cell_soon_replaces_it` | `test_only_a_change_in_its_own_cell_soon_replaces_a_decider` |
| localizer/test_all_clear.py | `test_nor_does_a_known_policer_that_is_overrun_for_a_moment_end_the_clean_spell_of_outages` | `test_a_known_policer_that_is_overrun_for_a_moment_does_not_end_the_clean_spell_of_outages` |
| localizer/test_all_clear.py | `test_nor_does_unproved_loss_on_one_link_hold_open_the_alert_for_a_fault_that_hit_them_all` | `test_unproved_loss_on_one_link_does_not_hold_open_the_alert_for_a_fault_that_hit_them_all` |
| localizer/test_all_clear.py | `test_nor_is_that_alert_resolved_while_its_other_links_still_lose` | `test_an_alert_is_not_resolved_while_its_switchs_other_links_still_lose` |
| localizer/test_all_clear.py | `test_but_outages_that_take_routed_probes_again_end_it_beside_such_a_policer` | `test_outages_that_take_routed_probes_again_end_a_clean_spell_beside_a_policer` |
| localizer/test_black_holes.py | `test_nor_do_those_that_a_policer_takes_hide_a_loud_one` | `test_flows_that_a_policer_takes_do_not_hide_a_loud_black_hole` |
| localizer/test_black_holes.py | `test_nor_do_they_take_it_back` | `test_many_repeats_that_survive_do_not_take_a_black_hole_back` |
| localizer/test_black_holes.py | `test_nor_do_flows_that_a_shut_link_kills_further_on_with_copies_missing` | `test_flows_that_a_shut_link_kills_further_on_with_copies_missing_do_not_hide_a_black_hole` |
| localizer/test_black_holes.py | `test_nor_do_those_that_a_known_black_hole_eats_at_the_next_hop` | `test_flows_that_a_known_black_hole_eats_at_the_next_hop_show_none_before_it` |
| localizer/test_black_holes.py | `test_nor_do_replies_that_a_loud_border_takes_with_their_copies_missing` | `test_replies_that_a_loud_border_takes_with_their_copies_missing_show_no_black_hole_below` |
| localizer/test_black_holes.py | `test_nor_are_they_once_sprayed_runs_make_them_look_like_random_loss` | `test_outages_are_no_black_hole_once_sprayed_runs_make_them_look_like_random_loss` |
| localizer/test_deep_queue.py | `test_so_does_each_run_of_loopbacks_at_a_switch_that_makes_no_egress_copies` | `test_each_run_of_loopbacks_speaks_against_a_queue_at_a_switch_that_makes_no_egress_copies` |
| localizer/test_fit.py | `test_so_it_does_for_one_doubtful_loss_that_is_little_above_background` | `test_the_fit_finds_the_likeliest_rate_for_one_doubtful_loss_that_is_little_above_background` |
| localizer/test_healthy.py | `test_its_ports_towards_the_probers_are_tested_both_in_and_out` | `test_a_switchs_ports_towards_the_probers_are_tested_both_in_and_out` |
| localizer/test_healthy.py | `test_nor_a_far_louder_loss_on_its_own_paths` | `test_a_known_fault_does_not_explain_a_far_louder_loss_on_its_own_paths` |
| localizer/test_healthy.py | `test_nor_do_unmarked_probes_that_meet_no_outage_overrule_marked_ones_at_a_top_switch` | `test_unmarked_probes_that_meet_no_outage_do_not_overrule_marked_ones_at_a_top_switch` |
| localizer/test_healthy.py | `test_after_a_long_gap_it_is_earned_again` | `test_after_a_long_gap_healthy_is_earned_again` |
| localizer/test_healthy.py | `test_so_does_one_in_the_next_view_however_late_that_is` | `test_a_second_look_that_misses_copies_makes_a_mirror_lossy_however_late_the_next_view_is` |
| localizer/test_healthy.py | `test_so_does_one_that_is_proved_just_as_a_link_stops_being_troubled` | `test_a_fault_that_is_proved_just_as_a_link_stops_being_troubled_takes_back_its_losses` |
| localizer/test_listing.py | `test_they_are_of_different_moments` | `test_listed_probes_are_of_different_moments` |
| localizer/test_listing.py | `test_those_lost_towards_a_neighbour_that_loses_on_its_other_links_too_come_last` | `test_probes_lost_towards_a_neighbour_that_loses_on_its_other_links_too_are_listed_last` |
| localizer/test_loud_neighbours.py | `test_nor_is_it_named_for_its_old_losses_once_it_has_come_to_read_as_shut` | `test_a_link_is_not_named_for_its_old_losses_once_it_has_come_to_read_as_shut` |
| localizer/test_machine.py | `test_it_runs_what_the_fabric_needs_and_its_cores_allow` | `test_a_machine_runs_the_localizers_that_the_fabric_needs_and_its_cores_allow` |
| localizer/test_machine.py | `test_it_opens_no_port_beside_a_list_or_behind_a_mapping` | `test_a_machine_opens_no_port_beside_a_list_or_behind_a_mapping` |
| localizer/test_new_topology.py | `test_so_is_one_from_before_the_upgrade` | `test_an_alert_from_before_the_upgrade_is_followed_at_the_same_part` |
| localizer/test_new_topology.py | `test_its_end_then_says_so_and_a_link_whose_far_end_was_renamed_is_found_by_its_interface` | `test_an_alerts_end_says_that_its_link_has_gone_and_a_renamed_link_is_found_by_its_interface` |
| localizer/test_new_topology.py | `test_so_can_one_that_dies_while_all_nodes_are_stopped_for_the_change` | `test_a_switch_that_dies_while_all_nodes_are_stopped_for_the_change_can_still_be_named` |
| localizer/test_other_tops.py | `test_its_losses_count_only_if_another_top_switch_loses_far_less` | `test_a_top_switchs_losses_count_only_if_another_top_switch_loses_far_less` |
| localizer/test_overrun_policer.py | `test_its_switch_is_not_named` | `test_a_switch_with_an_overrun_policer_is_not_named` |
| localizer/test_policed_mirrors.py | `test_nor_for_a_loud_loss_of_which_few_are_being_repeated` | `test_repeats_are_not_cut_for_a_loud_loss_of_which_few_are_being_repeated` |
| localizer/test_policed_neighbours.py | `test_their_leaf_is_not_named` | `test_the_leaf_above_policed_tors_is_not_named` |
| localizer/test_policed_neighbours.py | `test_its_own_outages_are_since_they_take_routed_probes_too` | `test_a_leafs_own_outages_are_proved_since_they_take_routed_probes_too` |
| localizer/test_proof.py | `test_nor_do_a_few_though_nothing_else_was_sent` | `test_a_few_losses_do_not_convict_though_nothing_else_was_sent` |
| localizer/test_rack_loss.py | `test_they_do_only_if_they_are_many_and_the_tors` | `test_unmarked_losses_make_a_page_only_if_they_are_many_and_the_tors` |
| localizer/test_rate.py | `test_so_does_the_estimate` | `test_the_estimate_allows_for_the_last_probes_of_runs` |
| localizer/test_rate.py | `test_also_when_the_fault_is_very_young_and_a_stray_loss_came_long_before` | `test_the_interval_holds_the_rate_of_a_very_young_fault_when_a_stray_loss_came_long_before` |
| localizer/test_rate.py | `test_it_is_no_wider_than_chance_makes_it_where_every_loss_was_weighed` | `test_the_interval_is_no_wider_than_chance_makes_it_where_every_loss_was_weighed` |
| localizer/test_rate.py | `test_nor_does_a_gap_that_is_over_keep_later_probes_from_being_counted` | `test_a_gap_in_the_copies_that_is_over_does_not_keep_later_probes_from_being_counted` |
| localizer/test_retest.py | `test_that_is_so_though_a_policer_was_taking_more_small_copies_when_it_was_proved` | `test_large_probes_retest_a_fault_though_a_policer_took_more_small_copies_when_it_was_proved` |
| localizer/test_ruled_out.py | `test_nor_is_a_queue_that_is_always_full_and_delays_nothing` | `test_a_queue_that_is_always_full_and_delays_nothing_is_not_ruled_out` |
| localizer/test_uneven_links.py | `test_it_is_found_however_busy_the_probers_are` | `test_an_uneven_link_is_found_however_busy_the_probers_are` |
| notify/test_after_a_loss.py | `test_such_a_receiver_is_not_said_to_be_failing_afterwards` | `test_a_receiver_that_knows_only_alerts_is_not_said_to_be_failing_after_an_outage` |
| notify/test_alertmanager.py | `test_without_a_quorum_it_pages_too` | `test_without_a_quorum_blindness_pages` |
| notify/test_awkward_receivers.py | `test_so_does_one_that_is_down_for_over_a_day_and_over_a_hundred_alerts` | `test_a_receiver_that_is_down_for_over_a_day_and_a_hundred_alerts_gets_every_event_in_order` |
| notify/test_awkward_receivers.py | `test_nor_does_it_come_late` | `test_no_event_comes_late_as_the_receiver_comes_back` |
| notify/test_awkward_receivers.py | `test_nor_does_it_lose_news_of_the_ledger` | `test_a_receiver_that_is_up_for_one_request_between_two_outages_loses_no_news_of_the_ledger` |
| notify/test_awkward_receivers.py | `test_however_it_fails_on_news_of_the_ledger_it_gets_every_alert` | `test_however_a_receiver_fails_on_news_of_the_ledger_it_gets_every_alert` |
| notify/test_awkward_receivers.py | `test_however_it_fails_while_it_is_down_it_gets_every_event_in_order` | `test_however_a_receiver_fails_while_it_is_down_it_gets_every_event_in_order` |
| notify/test_clustered_peers.py | `test_nor_if_every_api_node_stops_before_the_first_peer_has_its_end` | `test_a_page_does_not_come_again_if_every_api_node_stops_before_the_first_peer_has_its_end` |
| notify/test_clustered_peers.py | `test_nor_if_the_api_nodes_come_back_to_find_it_over_and_another_alert_open` | `test_a_page_does_not_come_again_if_the_api_nodes_return_to_find_it_over_and_another_alert_open` |
| notify/test_clustered_peers.py | `test_nor_does_the_page_for_lost_writes_once_it_has_lapsed` | `test_the_page_for_lost_writes_does_not_come_again_once_it_has_lapsed` |
| notify/test_clustered_peers.py | `test_that_page_lapses_in_the_middle_of_the_last_peers_wait_whenever_it_was_renewed` | `test_the_page_for_lost_writes_lapses_in_the_middle_of_the_last_peers_wait_whenever_it_was_renewed` |
| notify/test_fired_again.py | `test_it_pages_again_though_the_pager_never_heard_of_the_first_ones_end` | `test_a_lost_alert_pages_again_though_the_pager_never_heard_of_the_first_ones_end` |
| notify/test_kept_pages.py | `test_it_is_resolved_only_when_it_has_fired_again_or_has_been_watched_for_in_vain` | `test_a_lost_alerts_page_is_resolved_only_when_it_has_fired_again_or_has_been_watched_for_in_vain` |
| notify/test_kept_pages.py | `test_it_gets_no_all_clear_for_as_long_as_its_switch_is_unobserved` | `test_a_lost_alerts_page_gets_no_all_clear_for_as_long_as_its_switch_is_unobserved` |
| notify/test_kept_pages.py | `test_it_claims_no_fault_while_a_mended_one_cannot_be_told_from_a_flapping_one` | `test_a_lost_alerts_page_claims_no_fault_while_a_mended_one_cannot_be_told_from_a_flapping_one` |
| notify/test_kept_pages.py | `test_nor_while_the_restore_has_taken_its_switch_or_link_out_of_the_topology` | `test_a_lost_alerts_page_gets_no_all_clear_while_the_restore_has_taken_its_part_out_of_the_topology` |
| notify/test_kept_pages.py | `test_so_is_a_page_from_before_the_ledger_was_founded_though_no_node_knows_of_a_loss` | `test_a_page_from_before_the_ledger_was_founded_is_kept_though_no_node_knows_of_a_loss` |
| notify/test_long_absence.py | `test_so_is_each_alert_of_a_switch_that_had_many` | `test_each_alert_of_a_switch_that_had_many_is_paged` |
| notify/test_long_absence.py | `test_and_one_that_has_been_owed_for_days` | `test_an_alert_that_has_been_owed_for_days_is_paged` |
| notify/test_long_absence.py | `test_so_is_a_notice` | `test_a_notice_that_ended_meanwhile_is_resolved` |
| notify/test_own_failures.py | `test_with_every_prober_killed_it_pages_within_30_s` | `test_with_every_prober_killed_blindness_pages_within_30_s` |
| notify/test_own_failures.py | `test_it_pages_when_every_copy_of_confirmed_writes_is_gone` | `test_lost_writes_page_when_every_copy_of_them_is_gone` |
| notify/test_refused_switch.py | `test_however_many_they_are` | `test_any_number_of_refused_events_delay_no_other_switchs` |
| notify/test_refused_switch.py | `test_those_that_had_no_room_in_the_record_come_in_order_once_the_receiver_takes_them` | `test_events_that_had_no_room_in_the_record_come_in_order_once_the_receiver_takes_them` |
| notify/test_refused_switch.py | `test_nor_does_one_that_has_moved_to_an_archive_that_cannot_give_it` | `test_a_refused_event_that_the_archive_cannot_give_delays_no_other_switchs` |
| notify/test_refused_switch.py | `test_nor_do_requests_that_hang` | `test_requests_that_hang_delay_no_other_switchs_events` |
| notify/test_refused_switch.py | `test_but_no_node_repeats_or_overtakes_an_event_whose_answer_is_only_slow` | `test_no_node_repeats_or_overtakes_an_event_whose_answer_is_only_slow` |
| notify/test_repair_desk.py | `test_their_prometheus_tells_a_bad_cable_a_full_queue_and_a_switch_that_is_off` | `test_the_operators_prometheus_tells_a_bad_cable_a_full_queue_and_a_switch_that_is_off` |
| preflight/test_in_the_lab.py | `test_without_any_copy_it_says_so_once_and_blames_no_mirror` | `test_without_any_copy_preflight_says_so_once_and_blames_no_mirror` |
| preflight/test_in_the_lab.py | `test_so_is_one_that_lacks_it_for_one_class_or_port` | `test_a_mirror_that_lacks_a_rule_for_one_class_or_port_is_found` |
| preflight/test_in_the_lab.py | `test_nor_is_one_of_several_parallel_links_or_a_peer_link` | `test_one_of_several_parallel_links_or_a_peer_link_is_not_passed_as_mirrored` |
| preflight/test_on_linux.py | `test_it_finds_what_is_amiss_on_real_switches_and_hosts` | `test_preflight_finds_what_is_amiss_on_real_switches_and_hosts` |
| preflight/test_on_linux.py | `test_it_measures_a_real_policer` | `test_preflight_measures_a_real_policer` |
| prober/test_aiming.py | `test_for_any_key_and_round_what_is_avoided` | `test_a_block_is_aimed_as_single_runs_are_for_any_key_and_round_what_is_avoided` |
| prober/test_borrowed_batches.py | `test_they_may_arrive_while_no_analyzer_seems_live_as_after_a_pause` | `test_lent_batches_may_arrive_while_no_analyzer_seems_live_as_after_a_pause` |
| prober/test_flight.py | `test_nor_for_a_late_reply_when_a_loopback_of_its_slice_was_late_too` | `test_a_host_is_not_blamed_for_a_late_reply_when_a_loopback_of_its_slice_was_late_too` |
| prober/test_headers.py | `test_for_any_length_of_run_and_of_route` | `test_both_writers_give_the_same_bytes_for_any_length_of_run_and_of_route` |
| repair/gnmi/test_feed.py | `test_it_follows_changes_and_counters_and_knows_nothing_while_the_server_is_away` | `test_the_feed_follows_changes_and_counters_and_knows_nothing_while_the_server_is_away` |
| repair/gnmi/test_power.py | `test_its_silence_says_nothing_of_its_uplinks_if_gnmi_may_cross_them` | `test_a_switchs_silence_says_nothing_of_its_uplinks_if_gnmi_may_cross_them` |
| repair/gnmi/test_power.py | `test_with_the_feed_in_trouble_it_pages_in_time_with_every_cause` | `test_with_the_feed_in_trouble_a_stopped_switch_pages_in_time_with_every_cause` |
| repair/gnmi/test_state.py | `test_nothing_is_known_of_a_switch_that` | `test_nothing_is_known_of_a_switch_that_lags_or_whose_clock_is_ahead` |
| repair/test_between.py | `test_so_it_does_if_another_node_was_paused_throughout` | `test_a_mitigated_time_stays_so_if_another_node_was_paused_throughout` |
| repair/test_between.py | `test_nor_does_a_node_that_wakes_file_over_a_mitigation_that_the_other_has_yet_to_save` | `test_a_node_that_wakes_does_not_file_over_a_mitigation_that_the_other_has_yet_to_save` |
| repair/test_clocks.py | `test_it_does_file_one_that_came_and_went_while_no_node_ran` | `test_a_node_files_an_alert_that_came_and_went_while_no_node_ran` |
| repair/test_clocks.py | `test_it_does_not_go_on_from_an_api_node_whose_clock_is_ahead` | `test_a_node_does_not_go_on_from_one_whose_clock_is_ahead` |
| repair/test_counters_by_name.py | `test_nor_is_the_rest_of_another_switchs_name_taken_for_a_domain` | `test_the_rest_of_another_switchs_name_is_not_taken_for_a_domain` |
| repair/test_drains.py | `test_nor_is_one_that_would_be_two_racks_last_shared_leaf` | `test_a_link_that_would_be_two_racks_last_shared_leaf_is_not_reserved_while_it_is_down` |
| repair/test_fabrics.py | `test_they_are_not_clear_while_a_link_passes_nothing_since_it_may_be_dead` | `test_paths_between_buildings_are_not_clear_while_a_link_passes_nothing_since_it_may_be_dead` |
| repair/test_gaps.py | `test_nor_at_an_api_node_that_starts_just_after_a_pause` | `test_between_is_not_clear_at_an_api_node_that_starts_just_after_a_pause` |
| repair/test_members.py | `test_not_if_either_end_has_a_member_of_the_other_as_down` | `test_a_bundle_may_not_be_drained_if_either_end_has_a_member_of_the_other_as_down` |
| repair/test_members.py | `test_nor_by_a_scrape_from_before_the_question` | `test_a_bundle_may_not_be_drained_by_a_scrape_from_before_the_question` |
| repair/test_members.py | `test_nor_if_prometheus_fails` | `test_a_bundle_may_not_be_drained_if_prometheus_fails` |
| repair/test_parts.py | `test_nor_is_a_port_that_has_not_lately_answered` | `test_a_port_that_has_not_lately_answered_is_no_path` |
| repair/test_parts.py | `test_nor_does_maintenance_hide_that_or_its_loss` | `test_maintenance_does_not_hide_that_a_tor_is_out_of_sight_or_loses` |
| repair/test_parts.py | `test_it_also_waits_until_a_part_that_was_out_would_be_seen_to_be_back` | `test_a_drain_check_waits_until_a_part_that_was_out_would_be_seen_to_be_back` |
| repair/test_parts.py | `test_nor_of_one_whose_loss_awaits_its_place` | `test_no_uplink_of_a_tor_whose_loss_awaits_its_place_makes_up_for_another` |
| repair/test_servers_ports.py | `test_nor_does_one_whatever_its_bundle_is_called` | `test_a_bond_to_one_tor_never_passes_whatever_its_bundle_is_called` |
| repair/test_simulated.py | `test_nor_does_a_policer_that_takes_only_a_few_probes_once_they_have_slowed_down` | `test_a_policer_that_takes_only_a_few_probes_once_they_have_slowed_down_fails_no_link` |
| repair/test_two_ports.py | `test_its_maintenance_does_not_pass_to_a_server_that_comes_to_have_its_ports` | `test_a_ports_maintenance_does_not_pass_to_a_server_that_comes_to_have_its_ports` |
| repair/test_two_ports.py | `test_it_still_holds_its_own_alert_back_once_the_port_has_left_the_topology` | `test_a_ports_maintenance_still_holds_its_own_alert_back_once_the_port_has_left_the_topology` |
| repair/test_unprobed.py | `test_nor_are_hosts_that_no_link_joins_unless_they_share_another_fabric` | `test_hosts_that_no_link_joins_are_not_clear_unless_they_share_another_fabric` |
| repair/test_unprobed.py | `test_nor_for_a_server_that_may_have_a_port_which_is_not_probed` | `test_an_earlier_releases_topology_vouches_for_no_server_that_may_have_a_port_which_is_not_probed` |
| repair/test_verdicts.py | `test_it_passes_only_with_probes_enough_and_fails_only_beyond_its_control` | `test_a_part_passes_only_with_probes_enough_and_fails_only_beyond_its_control` |
| repair/test_verdicts.py | `test_it_does_not_pass_against_its_own_alert` | `test_a_part_does_not_pass_against_its_own_alert` |
| repair/test_verdicts.py | `test_it_does_not_pass_for_traffic_that_its_alert_is_about_and_that_it_did_not_send` | `test_a_part_does_not_pass_for_traffic_that_its_alert_is_about_and_that_was_not_sent` |
| repair/test_verdicts.py | `test_nor_does_a_tor_a_link_or_a_port_while_such_a_fault_spares_the_verifications_probes` | `test_no_tor_link_or_port_passes_while_a_fault_in_maintenance_spares_the_verifications_probes` |
| repair/test_warnings.py | `test_nor_while_localizers_that_have_restarted_still_have_too_few_probes` | `test_a_warning_is_not_resolved_while_localizers_that_have_restarted_still_have_too_few_probes` |
| repair/test_warnings.py | `test_but_one_that_has_ended_is_resolved_in_a_fleet_that_stays_short_of_probes` | `test_a_warning_that_has_ended_is_resolved_in_a_fleet_that_stays_short_of_probes` |
| repair/test_warnings.py | `test_so_is_that_of_a_probers_own_tor_once_it_is_healthy` | `test_loss_at_the_ports_of_a_probers_own_tor_is_seen_to_end_once_that_is_healthy` |
| repair/test_wirings.py | `test_so_are_they_with_more_pods_than_one_search_takes` | `test_the_ways_among_racks_are_right_with_more_pods_than_one_search_takes` |
| repair/test_wirings.py | `test_so_do_servers_on_every_border` | `test_servers_on_every_border_leave_every_rack_behind_the_borders` |
| security/test_keys_again.py | `test_it_replaces_neither_the_authoritys_key_nor_the_machines_secret` | `test_keys_make_replaces_neither_the_authoritys_key_nor_the_machines_secret` |
| security/test_passing_trouble.py | `test_its_metrics_leave_out_only_the_stores` | `test_an_api_nodes_metrics_leave_out_only_the_stores_while_its_key_is_being_renewed` |
| topology/test_folding.py | `test_its_links_are_those_of_the_fleet_folded` | `test_a_cells_links_are_those_of_the_fleet_folded` |
| topology/test_folding.py | `test_its_own_switches_keep_every_port_with_its_true_far_end` | `test_a_cells_own_switches_keep_every_port_with_its_true_far_end` |
| topology/test_ipv6_addresses.py | `test_it_is_stored_whole_and_as_a_difference` | `test_a_topology_with_ipv6_is_stored_whole_and_as_a_difference` |
| topology/test_leaving.py | `test_it_follows_one_that_has_gone` | `test_a_node_follows_a_prober_that_has_gone` |
| topology/test_leaving.py | `test_it_follows_the_localizers` | `test_an_api_node_follows_the_localizers` |
| topology/test_leaving.py | `test_if_no_view_ever_comes_again_it_shows_its_own_file` | `test_an_api_node_shows_its_own_file_if_no_view_ever_comes_again` |
| topology/test_missed_change.py | `test_it_does_no_more_harm_than_if_it_had_stayed_down` | `test_a_machine_with_a_stale_topology_does_no_more_harm_than_if_it_had_stayed_down` |
| topology/test_netbox_answers.py | `test_so_is_one_that_is_disabled_at_both_ends` | `test_an_uplink_that_is_disabled_at_both_ends_is_told_of` |
| topology/test_reload_failures.py | `test_so_is_one_that_takes_too_much_memory` | `test_a_check_that_takes_too_much_memory_is_ended_and_the_next_file_is_checked` |
| topology/test_removals.py | `test_nor_may_every_hosts_second_cable` | `test_an_import_may_not_take_away_every_hosts_second_cable` |
| upgrade/test_newer_records.py | `test_so_too_in_json` | `test_a_new_field_is_skipped_and_a_new_version_refused_in_json` |
| wire/test_spool.py | `test_it_holds_a_burst_that_one_socket_with_privilege_would` | `test_a_spool_holds_a_burst_that_one_socket_with_privilege_would` |
| wire/test_xdp.py | `test_without_a_copy_so_are_those_that_would_not_fit_one_chunk` | `test_with_zero_copy_the_copies_that_would_not_fit_one_chunk_are_left_to_the_kernel` |
| lab/sim/test_beneath_an_alert.py | `test_it_never_is_while_an_uplink_loses_what_no_alert_can_name` | `test_the_rest_of_a_tor_is_never_healthy_while_an_uplink_loses_what_no_alert_can_name` |
| localizer/test_notices.py | `test_also_under_a_standby_that_takes_over_just_then` | `test_hosts_have_time_to_answer_under_a_standby_that_takes_over_just_as_their_tor_is_back` |
| localizer/test_notices.py | `test_so_it_is_every_time_with_few_probes` | `test_loss_at_the_last_hop_is_noticed_every_time_with_few_probes` |
| localizer/test_notices.py | `test_nor_is_the_last_link_to_be_tried_of_a_switch_that_nothing_could_reach` | `test_the_last_link_to_be_tried_of_a_switch_that_nothing_could_reach_is_not_called_shut` |
| localizer/test_notices.py | `test_nor_while_so_few_copies_come_that_any_port_may_have_had_none` | `test_a_silent_host_is_not_called_off_while_so_few_copies_come_that_any_port_may_have_had_none` |
| localizer/test_notices.py | `test_nor_if_it_is_no_more_than_a_dead_switchs_losses_that_lack_a_copy` | `test_loss_is_not_called_ambiguous_if_it_is_no_more_than_a_dead_switchs_losses_that_lack_a_copy` |
| prober/test_pacing.py | `test_it_waits_for_a_slow_wire_but_not_for_one_that_is_cut` | `test_the_sender_waits_for_a_slow_wire_but_not_for_one_that_is_cut` |
| prober/test_pacing.py | `test_after_a_long_pause_it_does_not_make_up_all_of_the_time` | `test_after_a_long_pause_the_sender_does_not_make_up_all_of_the_time` |
