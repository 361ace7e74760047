"""What a simulated run showed: how each fault was told, and whatever the checks find wrong."""

import math
from collections.abc import Callable
from dataclasses import dataclass
from enum import StrEnum

from hopsight_lab.checks import (
    coverage,
    detection,
    evidence,
    failover,
    hosts,
    load,
    notices,
    ordering,
    paging,
    pauses,
    precision,
    staleness,
)
from hopsight_lab.checks.catalogue import EVERY_CHECK, PROMISES, Check, Problem, problems_in
from hopsight_lab.checks.downtime import Downtime
from hopsight_lab.checks.matching import names
from hopsight_lab.record.record import Alert, Episode, Fault, Record
from hopsight_lab.scenario.schema import Scenario, Shape, SwitchFault

NEED_REAL_PROCESSES = (load.copies_taken_in, ordering.alerts_acknowledged)
CHECKS = [check for check in EVERY_CHECK if check not in NEED_REAL_PROCESSES]
CHECKS += [precision.alert_kinds_true, notices.notices_true, notices.notices_in_time]
CHECKS += [staleness.no_stale_alerts]
CAMPAIGN_CHECKS = [*CHECKS, failover.watched_after_return]
# These hold what was said against the truth. They ask for no answer, so they apply to any run.
OF_STATEMENTS: list[Check] = [
    evidence.no_false_alerts,
    evidence.no_needless_pages,
    evidence.no_blind_alerts,
    evidence.alert_evidence,
    hosts.no_host_alerts,
    precision.alerts_precise,
    precision.every_alert_precise,
    precision.alert_details_true,
    precision.alert_kinds_true,
    precision.listed_links_true,
    precision.unlocated_loss_true,
    precision.no_fault_hidden,
    paging.growth_true,
    notices.notices_true,
    pauses.pauses_true,
    detection.no_false_all_clear,
    detection.no_all_clear_between_spells,
    detection.no_unprobed_all_clear,
    staleness.no_blind_all_clear,
    staleness.no_stale_alerts,
    coverage.never_falsely_healthy,
    coverage.overdue_never_healthy,
]
# These say that an answer was slow to come. Any other check that fails has found a wrong one.
LATENESS = {"alerts_in_time", "notices_in_time", "outcomes_in_time", "healthy_when_quiet", "watched_after_return"}
LATENESS |= {"pauses_in_time"}
OF_THE_LAB = {check.__name__ for check in PROMISES["the drill was real"]}

HOST_PORT, LINK = "host port", "link"


class Sort(StrEnum):
    """The sorts of problem, the worst first. Every sort fails a run."""

    false = "false"
    unended = "unended"
    missed = "missed"
    vague = "vague"
    unreal = "unreal"  # the load or the faults were not as the scenario says
    late = "late"


def sort_of(problem: Problem) -> Sort:
    applies = {
        Sort.unended: problem.check in ("run_ends", "no_crash"),
        Sort.missed: problem.check == "every_fault_alerted",
        Sort.vague: precision.VAGUE in problem.text,
        Sort.unreal: problem.check in OF_THE_LAB,
        Sort.late: problem.check in LATENESS,
    }
    return next(filter(applies.__getitem__, applies), Sort.false)


def false_statements(record: Record) -> list[Problem]:
    return [problem for problem in problems_in(record, OF_STATEMENTS) if sort_of(problem) == Sort.false]


@dataclass(frozen=True)
class Timing:
    event: str
    shape: str
    rate: float
    required: bool
    allowed_s: float
    seconds: float  # until its alert had the severity that is due; infinite if it never had
    alert: str  # what that said once it had had time to narrow
    names_part: bool  # and whether that was the faulty link, chip or switch
    read_healthy: bool  # after the time allowed

    @property
    def late(self) -> bool:
        return self.required and self.seconds > self.allowed_s

    @property
    def never(self) -> bool:
        return self.required and math.isinf(self.seconds)

    def __str__(self) -> str:
        found = f"{self.seconds:6.2f} s" if math.isfinite(self.seconds) else "   never" if self.required else "       -"
        return f"{found} {'LATE' if self.late else '    '} {self.event}" + f" -> {self.alert}" * bool(self.alert)


@dataclass(frozen=True)
class Findings:
    scenario: str
    timings: list[Timing]
    false_alerts: int
    sound_switches_named: int
    problems: list[Problem]
    node_failures: int = 0
    pages_for_sound_gear: int = 0


def findings_of(record: Record, checks: list[Check] = CHECKS) -> Findings:
    required = {episode.index for episode, _ in detection.times_to_alert(record)}
    judged = list(precision.judged_for_precision(record))
    timings = [_timing(record, fault, fault.index in required, judged) for fault in record.faults]
    false = evidence.false_alerts(record)
    sound = {a.switch for a in false if not any(a.switch in f.switches and f.start <= a.seen_at for f in record.faults)}
    return Findings(
        record.scenario.name,
        timings,
        len(false),
        len(sound),
        problems_in(record, checks),
        len(record.failures),
        len(evidence.pages_for_sound_gear(record)),
    )


def nothing_found(scenario: Scenario, problem: Problem) -> Findings:
    """The findings of a run that crashed or did not end. Leaving its due faults out would flatter the figures."""
    timings = [
        Timing(
            event=str(Episode(index, fault, fault.at, fault.ends_at(scenario.duration), frozenset())),
            shape=shape_of(fault, scenario.fabric.tier_of),
            rate=fault.rate,
            required=fault.expect == "alert",
            allowed_s=fault.within,
            seconds=math.inf,
            alert="",
            names_part=False,
            read_healthy=False,
        )
        for index, fault in enumerate(scenario.events)
        if isinstance(fault, SwitchFault)
    ]
    return Findings(scenario.name, timings, 0, 0, [problem])


def shape_of(fault: SwitchFault, tier_of: Callable[[str], str] = Shape.tier_of) -> str:
    """What most sets it apart from steady loss on a whole switch."""
    if fault.peer:
        return HOST_PORT if tier_of(fault.peer) == "host" else LINK
    shapes = {
        fault.kind: fault.kind != "loss",
        "chip": fault.chip is not None,
        "flapping": fault.every,
        "burst_ms": fault.burst_ms,
        "per_bytes": fault.per_bytes,
        "min_bytes": fault.min_bytes,
        "queue": fault.queue != "any",
        "family": fault.family is not None,
        "across": fault.direction == "across",
        "eats_mirror": fault.eats_mirror,
    }
    return next((shape for shape, applies in shapes.items() if applies), "plain")


def _timing(record: Record, fault: Fault, required: bool, judged: list[tuple[Fault, list[Alert]]]) -> Timing:
    alerts = precision.alerts_for(record, fault, min(precision.narrowed_by(record, fault), fault.end))
    alerts = next((said for each, said in judged if each is fault), alerts)
    too_late = (alert for alert in record.claims if alert.seen_at > fault.end and names(alert, fault))
    shown = alerts[0] if alerts else next(too_late, None)
    return Timing(
        event=str(fault),
        shape=shape_of(fault.spec, record.layout.tier_of),
        rate=fault.spec.rate,
        required=required,
        allowed_s=Downtime(record).deadline(fault.start, fault.spec.within) - fault.start,
        seconds=detection.time_to_alert(record, fault),
        alert=shown.says if shown else "",
        names_part=bool(alerts) and not any(precision.wrong_part(record, alert, fault.spec) for alert in alerts),
        read_healthy=record.must_alert(fault) and bool(coverage.healthy_though_overdue(record, fault)),
    )
