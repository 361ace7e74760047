"""Which checks stand for which line of docs/promises.md, and the table of what came of them."""

from collections.abc import Callable
from dataclasses import dataclass

from hopsight_lab.audit.checks import (
    Findings,
    alerts,
    answers,
    deliveries,
    going_back,
    health,
    operations,
    order,
    outcomes,
    queues,
    reasons,
    shared,
    without_stores,
)
from hopsight_lab.audit.record import Record

SHOWN = 6  # findings for each check

Checks = dict[Callable[[Record], Findings], list[int]]

# P1 and P5 say that the others hold while nodes fail, which they do in every run.
ALWAYS: Checks = {
    outcomes.the_second_reading_reached_the_end: [8],
    shared.no_alert_is_false: [1, 14, 17, 20, 45],
    shared.only_a_fault_worth_it_pages: [18],
    shared.evidence_is_true: [1, 15, 16],
    shared.every_fault_is_alerted_in_time: [5, 19],
    health.coverage_adds_up: [27],
    health.status_shows_a_failed_node: [30],
    health.status_shows_a_prober_that_has_lost_the_fabric: [30],
    health.counters_fall_only_at_a_restart: [30],
    health.the_api_answers_as_described: [42],
    reasons.reasons_and_floors_fit_the_coverage: [47],
    shared.every_notice_has_a_recent_cause: [29],
    deliveries.a_webhook_gets_every_event_signed_and_in_order: [34],
    deliveries.alertmanager_holds_each_open_alert_and_no_other: [35],
    deliveries.a_critical_alert_reaches_the_pager: [35],
    deliveries.blindness_and_lost_writes_page_and_nothing_else_does: [31],
    deliveries.blindness_pages_once_no_node_has_seen_for_12_s: [31],
    deliveries.a_crowd_of_readers_delays_no_alert: [36],
    operations.no_node_crashes: [4, 45],
    operations.the_cluster_is_ready_again_by_itself: [4],
    operations.one_failed_node_blinds_nothing: [5],
    operations.an_outage_is_called_blindness: [25, 27, 31],
    operations.a_confirmed_change_of_maintenance_stands: [2, 3, 33],
    operations.a_damaged_disk_needs_nobody_and_empty_stores_wait: [38],
    operations.a_spoilt_file_is_a_hole_that_is_told: [13],
    operations.query_counts_everything_once: [12],
    operations.a_full_ledger_stops_probing_says_so_and_resumes: [39],
    operations.a_new_topology_is_taken_up_and_a_broken_one_refused: [40],
    shared.the_caps_on_probes_hold: [41],
    operations.bad_input_gets_one_line_and_exit_2: [42],
    operations.only_a_token_gets_in: [44],
    operations.no_stranger_gets_into_a_store_or_transport: [45],
}
# These take one unbroken history, or probes that are not capped.
WITH_NOTHING_LOST: Checks = {
    shared.every_probe_has_one_outcome: [1, 6, 10],
    shared.outcomes_come_in_time: [5, 7],
    shared.outcomes_are_true: [1, 9, 45],
    shared.outcomes_survive: [1, 2, 3, 8],
    outcomes.the_unsampled_feed_has_every_probe_once: [1, 6, 10],
    outcomes.every_reader_agrees_with_the_unsampled_feed: [1, 2, 3, 8, 10],
    outcomes.lookups_agree_with_the_feed: [11],
    outcomes.an_alerts_probes_are_shown_and_trace_answers: [11],
    deliveries.alertmanager_gets_an_alert_at_once_and_keeps_it: [35],
    shared.no_alert_names_an_unmirrored_switch: [16],
    shared.alerts_describe_their_fault: [1, 18],
    alerts.the_interval_holds_the_true_loss: [48],
    shared.a_page_stands_while_its_fault_lasts: [1, 21, 49],
    shared.a_fault_is_one_alert_that_resolves_after_it: [1, 21],
    shared.maintenance_holds_an_alert_back: [32],
    alerts.the_alert_comes_when_maintenance_ends: [32],
    shared.alerts_survive: [2, 3, 23],
    shared.alerts_are_ordered_per_switch: [22],
    order.every_reader_gets_the_same_events_once: [2, 3, 22],
    order.an_acknowledgement_is_made_once_and_kept: [3, 23],
    order.the_feed_continues_the_open_alerts: [24],
    order.no_list_of_alerts_goes_back: [2, 24],
    order.the_open_alerts_come_worst_first: [24],
    shared.the_unwatched_and_the_faulty_are_never_healthy: [1, 25, 26],
    health.loss_that_looks_like_the_hosts_gets_a_notice: [29],
    health.most_switches_read_healthy: [28],
    reasons.a_switch_without_a_mirror_is_unobserved: [25],
    reasons.a_switch_whose_copies_are_mostly_lost_or_late_is_not_healthy: [25],
    reasons.health_is_earned_after_a_gap: [28],
    reasons.a_rack_in_trouble_gets_a_notice_and_is_not_healthy: [29],
    shared.routine_work_gets_its_notice_in_time: [29],
    queues.each_switch_has_one_ordered_queue: [34, 120],
    queues.retry_after_and_410_are_heeded: [120],
    queues.a_slow_receiver_gets_an_event_once: [120],
    queues.each_incident_opens_once_and_closes: [35, 53, 115],
    without_stores.a_fault_pages_in_time_without_the_stores: [115],
    without_stores.nothing_is_confirmed_without_the_stores: [116],
    without_stores.a_pause_without_the_stores_fails_and_stops_the_probes: [116],
    without_stores.the_page_for_blindness_names_the_ledger: [119],
    answers.a_label_stands_and_keeps_its_start_and_end: [73, 123],
    answers.between_is_true_of_each_job: [72, 123],
    answers.an_unsafe_drain_is_never_called_safe: [74],
    answers.a_pause_is_named_at_its_own_port_and_in_time: [128],
}
AFTER_LOSSES: Checks = {
    going_back.only_what_no_disk_kept_is_lost: [3, 37],
    going_back.no_probe_id_is_used_twice_and_every_other_probe_has_one_outcome: [6, 37],
    going_back.a_lasting_fault_is_alerted_again: [37],
    going_back.a_reader_is_told_and_skips_nothing: [10, 50],
    going_back.a_webhook_ends_up_with_the_open_alerts: [34, 50],
}


@dataclass
class Result:
    run: str
    check: str
    promises: list[int]
    findings: list[str]


def check(run: str, record: Record) -> list[Result]:
    """Prints each result as it comes."""
    results, lab = [], record.run["lab"]
    print(f"{lab['slow_probes'] / lab['probes_sent']:.1%} of probes waited for the lab; much means too little CPU")
    for function, promises in (ALWAYS | (AFTER_LOSSES if record.losses else WITH_NOTHING_LOST)).items():
        name, findings, checking = function.__name__.replace("_", " "), [], function(record)
        try:
            while True:
                findings.append(next(checking))
        except StopIteration as end:
            looked_at = end.value
        except (FileNotFoundError, ValueError) as error:  # the cluster did not come back; the other checks still count
            looked_at = "nothing"
            findings.append(f"the record lacks what this check needs: {error!r}")
        if looked_at or findings:
            results.append(Result(run, name, promises, findings))
            print(f"{'BROKEN' if findings else 'held':7}{name}: {looked_at}")
        for finding in findings[:SHOWN]:
            print(f"         {finding}")
        if len(findings) > SHOWN:
            print(f"         and {len(findings) - SHOWN} more")
    return results


def table(results: list[Result]) -> str:
    """Of the promises that some check stands for. The audit checks no others."""
    lines, checks = [], ALWAYS | WITH_NOTHING_LOST | AFTER_LOSSES
    for promise in sorted({promise for own in checks.values() for promise in own}):
        own = [result for result in results if promise in result.promises]
        broken = [f"{result.check} ({result.run}, {len(result.findings)})" for result in own if result.findings]
        verdict = "BROKEN" if broken else "held" if own else "not checked"
        lines.append(f"P{promise:<4}{verdict:12}{len(own) - len(broken):3} of {len(own):<3}{'; '.join(broken)}")
    return "\n".join(line.rstrip() for line in lines)
