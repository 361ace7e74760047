"""Every check, under the promise that it guards. A check goes by its function's name."""

from collections.abc import Callable, Iterable, Iterator
from typing import NamedTuple

from hopsight_lab.checks import (
    coverage,
    detection,
    errors,
    evidence,
    hosts,
    injection,
    load,
    ordering,
    outcomes,
    paging,
    pauses,
    precision,
    staleness,
)
from hopsight_lab.record.record import Record

Check = Callable[[Record], Iterator[str]]

PROMISES: dict[str, tuple[Check, ...]] = {
    "the drill was real": (
        injection.events_ran,
        injection.faults_bit,
        injection.noise_bit,
        injection.conditions_bit,
        load.wire_is_whole,
        load.probe_load,
        load.every_nic_probed,
        load.copy_load,
        load.copies_taken_in,
    ),
    "no node met an error": (errors.no_tracebacks,),
    "the operator's limits were kept": (load.budget_kept, load.nic_cap_kept),
    "1. every probe gets one true, durable outcome in time": (
        outcomes.outcomes_once,
        outcomes.outcomes_in_time,
        outcomes.outcomes_durable,
        outcomes.outcomes_true,
        outcomes.outcomes_decided,
    ),
    "2. alerts name the right switch, with evidence": (
        evidence.no_false_alerts,
        evidence.no_needless_pages,
        evidence.no_blind_alerts,
        evidence.alert_evidence,
        precision.alerts_precise,
        precision.every_alert_precise,
        precision.alert_details_true,
        precision.no_fault_hidden,
        precision.listed_links_true,
        precision.unlocated_loss_true,
        pauses.pauses_true,
    ),
    "3. host overload raises no switch alert": (hosts.no_host_alerts,),
    "4. loss is alerted in time, and the unwatched is not healthy": (
        detection.alerts_in_time,
        detection.every_fault_alerted,
        pauses.pauses_in_time,
        detection.no_false_all_clear,
        detection.no_all_clear_between_spells,
        detection.alerts_resolve,
        detection.no_unprobed_all_clear,
        staleness.no_blind_all_clear,
        coverage.coverage_read,
        coverage.never_falsely_healthy,
        coverage.overdue_never_healthy,
        coverage.untested_is_said,
        coverage.healthy_when_quiet,
        coverage.healthy_is_earned,
    ),
    "5. alerts are ordered, and none is lost": (
        ordering.alerts_ordered,
        ordering.alerts_fire_once,
        paging.link_alerted_once,
        paging.no_update_storms,
        paging.growth_is_said,
        paging.growth_true,
        ordering.alerts_durable,
        ordering.alerts_acknowledged,
    ),
}
EVERY_CHECK = [check for checks in PROMISES.values() for check in checks]


class Problem(NamedTuple):
    check: str
    text: str

    def __str__(self) -> str:
        return f"{self.check}: {self.text}"


def problems_in(record: Record, checks: Iterable[Check]) -> list[Problem]:
    return [Problem(check.__name__, text) for check in checks for text in check(record)]
