"""The promises that drills check too. Each runs the drills' checks on what the audit's clients got, and counts that."""

from dataclasses import replace

import numpy as np

from hopsight.base.records import Outcome
from hopsight_lab.audit.as_drill import seen_outcomes
from hopsight_lab.audit.checks import Findings
from hopsight_lab.audit.checks.outcomes import PARTS, PINNED, outcomes_of
from hopsight_lab.audit.record import Columns, Record
from hopsight_lab.checks import (
    coverage,
    detection,
    evidence,
    hosts,
    load,
    notices,
    ordering,
    outcomes,
    paging,
    precision,
)
from hopsight_lab.checks.downtime import Downtime
from hopsight_lab.checks.limits import OUTCOME_S
from hopsight_lab.record import record as drills


def no_alert_is_false(record: Record) -> Findings:
    yield from evidence.no_false_alerts(told := record.as_drill)
    yield from hosts.no_host_alerts(told)
    beside = f"{len(told.host_trouble)} troubles of hosts and {len(told.mirror_trouble)} of mirrors"
    return f"{len(told.firing)} alerts and {len(told.claims) - len(told.firing)} updates, beside {beside}"


def only_a_fault_worth_it_pages(record: Record) -> Findings:
    yield from evidence.no_needless_pages(told := record.as_drill)
    return f"{sum(alert.severity == 'critical' for alert in told.claims)} critical events of {len(told.claims)}"


def no_alert_names_an_unmirrored_switch(record: Record) -> Findings:
    yield from evidence.no_blind_alerts(told := record.as_drill)
    return f"{sum(map(told.is_hidden, told.faults))} faulty switches without a mirror"


def evidence_is_true(record: Record) -> Findings:
    yield from evidence.alert_evidence(told := record.as_drill)
    return f"the switch, leg and boundary of {sum(len(alert.evidence) for alert in told.claims)} listed probes"


def alerts_describe_their_fault(record: Record) -> Findings:
    yield from precision.alerts_precise(told := record.as_drill)
    yield from precision.alert_kinds_true(told)
    yield from precision.every_alert_precise(told)
    yield from precision.alert_details_true(told)
    yield from precision.no_fault_hidden(told)
    yield from precision.listed_links_true(told)
    return f"kind, direction, class, rate, chip and link of {len([*precision.judged_for_precision(told)])} alerts"


def every_fault_is_alerted_in_time(record: Record) -> Findings:
    yield from detection.alerts_in_time(told := record.as_drill)
    clock_starts = Downtime(told).no_alerts.clock_starts
    waits_s = [due.start + s - clock_starts(due.start, due.spec.within) for due, s in detection.times_to_alert(told)]
    return f"{len(waits_s)} faults, p50 {np.median(waits_s):.2f} s, worst {max(waits_s):.2f} s"


def a_page_stands_while_its_fault_lasts(record: Record) -> Findings:
    yield from detection.no_false_all_clear(record.as_drill)
    return f"{len(record.faults)} faults"


def a_fault_is_one_alert_that_resolves_after_it(record: Record) -> Findings:
    yield from ordering.alerts_fire_once(told := record.as_drill)
    yield from paging.link_alerted_once(told)
    yield from paging.growth_is_said(told)
    yield from paging.growth_true(told)
    yield from detection.alerts_resolve(told)
    yield from detection.no_unprobed_all_clear(told)
    return f"{len(told.faults)} faults; {sum(alert.state == 'resolved' for alert in told.alerts)} resolved"


def maintenance_holds_an_alert_back(record: Record) -> Findings:
    yield from paging.pages_in_maintenance(told := record.as_drill)
    return f"{len(work)} switches" if (work := told.of_kind("maintenance")) else None


def alerts_are_ordered_per_switch(record: Record) -> Findings:
    yield from ordering.alerts_ordered(told := record.as_drill)
    return f"{len(told.alerts)} events of {len(told.history)} switches"


def alerts_survive(record: Record) -> Findings:
    yield from ordering.alerts_durable(told := record.as_drill)
    return f"{len(record.alerts('again'))} events read again, and {len(set(told.acks))} acknowledgements"


def the_unwatched_and_the_faulty_are_never_healthy(record: Record) -> Findings:
    yield from coverage.never_falsely_healthy(told := record.as_drill)
    yield from coverage.overdue_never_healthy(told)
    return f"{len(told.coverage)} readings"


def every_notice_has_a_recent_cause(record: Record) -> Findings:
    yield from notices.notices_true(told := record.as_drill)
    return f"{len({notice for reading in told.coverage for notice in reading.notices})} notices"


def routine_work_gets_its_notice_in_time(record: Record) -> Findings:
    yield from notices.notices_in_time(told := record.as_drill)
    return f"{len(told.of_kind(*notices.NOTICE_OF, 'prober_loss')) + len(told.scenario.topology_mistakes)} conditions"


def the_caps_on_probes_hold(record: Record) -> Findings:
    yield from load.budget_kept(told := record.as_drill)
    yield from load.nic_cap_kept(told)
    return f"{len(told.wire.probe_id):,} probes, in any one second" if told.sample == 1 else None


def every_probe_has_one_outcome(record: Record) -> Findings:
    for readers in [*([reader] for reader in PINNED), PARTS]:
        for problem in outcomes.outcomes_once(_with_outcomes(record, _read_by(record, readers))):
            yield f"{', '.join(readers)}: {problem}"
    return f"{np.count_nonzero(record.as_drill.wire_sampled):,} sampled probes, at {len(PINNED + PARTS)} readers"


def outcomes_survive(record: Record) -> Findings:
    live = _read_by(record, PINNED[:1])
    told = _with_outcomes(record, live, live["seen_at"] < record.run["ended_at"])
    yield from outcomes.outcomes_durable(told)
    return f"{len(told.outcomes.probe_id):,} outcomes read again after everything was killed"


def outcomes_come_in_time(record: Record) -> Findings:
    """Times each outcome to the first of the readers that each stay with one node."""
    both = _read_by(record, PINNED)
    by_time = np.argsort(both["seen_at"])
    told = _with_outcomes(record, both, by_time[np.unique(both["probe_id"][by_time], return_index=True)[1]])
    yield from outcomes.outcomes_in_time(told)
    waits_s = (
        told.outcome_delay_s + told.wire.sent_at - Downtime(told).no_outcomes.clock_starts(told.wire.sent_at, OUTCOME_S)
    )
    waits_s = waits_s[told.said != drills.NULL]
    return f"{len(waits_s):,} probes, p50 {np.median(waits_s):.1f} s, worst {waits_s.max():.1f} s"


def outcomes_are_true(record: Record) -> Findings:
    """Goes by the unsampled feed, so that every harmed probe counts."""
    ids = record.wire["probe_id"]
    feed = {"probe_id": ids, "outcome": outcomes_of(record, ids), "seen_at": np.full(len(ids), np.inf)}
    yield from outcomes.outcomes_true(told := _with_outcomes(record, feed))
    figures = []
    for truth, fates in (("dropped by switches", outcomes.BY_SWITCH), ("answered", (drills.Fate.answered,))):
        said = told.said[np.isin(told.wire.fate, fates)]
        called = ", ".join(f"{np.count_nonzero(said == outcome):,} {outcome.name}" for outcome in Outcome)
        figures.append(f"of {len(said):,} {truth}: {called}")
    return "; ".join(figures)


def _read_by(record: Record, readers: list[str]) -> Columns:
    feeds = [record.outcomes(reader) for reader in readers]
    return {name: np.concatenate([feed[name] for feed in feeds]) for name in ("probe_id", "outcome", "seen_at")}


def _with_outcomes(record: Record, feed: Columns, rows: np.ndarray | None = None) -> drills.Record:
    zero = record.run["started_at"]
    first = seen_outcomes(feed if rows is None else {name: column[rows] for name, column in feed.items()}, zero)
    return replace(record.as_drill, outcomes=first, final_outcomes=seen_outcomes(record.outcomes("again"), zero))
