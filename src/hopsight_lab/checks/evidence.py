"""Promise 2: an alert names a switch that is at fault, on several marked probes and from mirrors that work."""

from collections.abc import Iterator

import numpy as np

from hopsight_lab.checks.either import is_group_cut_off, sound_gear_behind
from hopsight_lab.checks.limits import QUIET_RATE
from hopsight_lab.checks.matching import causes_of, names
from hopsight_lab.checks.paging import pages_in_maintenance
from hopsight_lab.record.record import CONDITIONS, Alert, Leg, Record, find
from hopsight_lab.scenario.schema import OnHosts


def false_alerts(record: Record) -> list[Alert]:
    """The alerts that no fault explains. The second reading has no times, so there any fault of the drill will do."""
    seen = {alert.key for alert in record.alerts}
    afterwards = [alert for alert in record.final_alerts if alert.is_claim and alert.key not in seen]
    live = [alert for alert in record.claims if not _is_true(record, alert)]
    return live + [alert for alert in afterwards if not any(names(alert, cause) for cause in record.alertable)]


def _is_true(record: Record, alert: Alert) -> bool:
    return _is_of_fault(record, alert) or bool(sound_gear_behind(record, alert))


def _is_of_fault(record: Record, alert: Alert) -> bool:
    return bool(causes_of(record, alert)) and (not alert.is_of_group or is_group_cut_off(record, alert))


def pages_for_sound_gear(record: Record) -> list[Alert]:
    """The pages that list two causes, of which the true one is no fault. Each is an exception to promise 2 or 3."""
    return [alert for alert in record.firing if sound_gear_behind(record, alert) and not _is_of_fault(record, alert)]


def no_false_alerts(record: Record) -> Iterator[str]:
    for alert in false_alerts(record):
        begun = [episode for episode in record.alertable if episode.start <= alert.seen_at]
        if own := [episode for episode in begun if alert.switch in episode.switches]:
            yield f"{alert} is not true of {own[-1]}"
        else:
            near = [str(e.index) for e in begun if e.switches & record.layout.around([alert.switch])]
            yield f"{alert} names a sound switch" + f", beside event {', '.join(near)}" * bool(near)
    yield from pages_in_maintenance(record)


def no_needless_pages(record: Record) -> Iterator[str]:
    for alert in record.claims:
        causes = causes_of(record, alert)
        is_worth_it = alert.kind != "congestion" and any(cause.spec.rate > QUIET_RATE for cause in causes)
        if alert.severity == "critical" and not is_worth_it and not sound_gear_behind(record, alert):
            yield f"{alert} pages for {causes[-1] if causes else 'no fault'}"


def no_blind_alerts(record: Record) -> Iterator[str]:
    for alert in record.claims:
        causes = [fault for fault in record.faults if names(alert, fault) and fault.start <= alert.seen_at]
        hidden = [fault for fault in causes if alert.switch in fault.switches and record.is_hidden(fault)]
        if alert.switch in record.layout.unmirrored or 0 < len(hidden) == len(causes):
            yield f"{alert} names a switch that had no mirror coverage"


def alert_evidence(record: Record) -> Iterator[str]:
    """Checks each alert's probes against the wire. What sound gear drops proves nothing, unless it is a full queue."""
    telling = record.wire.harmed & ~record.caused_by(*set(CONDITIONS) - {"congestion"})
    for alert in record.claims:
        yield from _borne_out(record, alert, telling)


def _borne_out(record: Record, alert: Alert, telling: np.ndarray) -> Iterator[str]:
    wire, listed = record.wire, {int(item.probe_id): item for item in alert.evidence}
    rows, on_wire = find(np.array(list(listed), np.uint64), wire.probe_id)
    true, sound_gear = 0, sound_gear_behind(record, alert)
    by_hosts = any(isinstance(episode.spec, OnHosts) for episode in sound_gear)  # the wire has only a sample of those
    by_sound_gear = np.where(on_wire, np.isin(wire.event[rows], [episode.index for episode in sound_gear]), by_hosts)
    named = {alert.switch, alert.peer, *alert.suspects}
    if record.is_strict:  # a link's sound end drops some probes too
        named &= {switch for cause in record.alertable if names(alert, cause) for switch in cause.switches}
    for item, row, harmed, is_by_sound_gear in zip(
        listed.values(), rows, on_wire & telling[rows], by_sound_gear, strict=True
    ):
        culprit = record.layout.switches[wire.switch[row]]
        open_ended = item.next is None and (item.last_seen in record.layout.number or alert.is_of_group)
        at_boundary = (open_ended and not record.is_strict) or culprit in (item.last_seen, item.next)
        if (harmed and culprit in named and at_boundary and wire.leg[row] == Leg[item.leg]) or is_by_sound_gear:
            true += 1
    # A lost copy can move a boundary, so a little of the list may mislead.
    repeats = len(alert.evidence) - len(listed)
    if true < 2 or len(alert.evidence) - true > record.slack(repeats + max(1, len(listed) / 10)):
        yield f"{alert}: the wire bears out only {true} of its {len(listed)} probes"
    if unmarked := np.count_nonzero(on_wire & ~wire.marked[rows]):
        yield f"{alert} lists {unmarked} unmarked probes"
