"""Promise 2: an alert names a switch that is at fault, on several marked probes and from mirrors that work."""

from collections.abc import Iterator

import numpy as np

from hopsight.lab.drill.checks.downtime import Downtime
from hopsight.lab.drill.checks.limits import AFTERMATH_S
from hopsight.lab.drill.record import Alert, Leg, Record, find


def check(record: Record) -> Iterator[str]:
    for alert in false_alerts(record):
        yield f"{alert} names a healthy switch"
    for alert in record.firing:
        yield from _seen_by_a_mirror(record, alert)
        yield from _borne_out(record, alert)


def false_alerts(record: Record) -> list[Alert]:
    downtime = Downtime(record)
    live = [
        alert
        for alert in record.firing
        if not any(f.start <= alert.seen_at <= downtime.deadline(f.end, AFTERMATH_S) for f in record.blamed_by(alert))
    ]
    seen = {alert.key for alert in record.alerts}
    afterwards = [alert for alert in record.final_alerts if alert.state == "firing" and alert.key not in seen]
    return live + [alert for alert in afterwards if not record.blamed_by(alert)]


def _seen_by_a_mirror(record: Record, alert: Alert) -> Iterator[str]:
    causes = [fault for fault in record.blamed_by(alert) if fault.start <= alert.seen_at]
    hidden = [fault for fault in causes if alert.switch in fault.switches and record.is_hidden(fault)]
    if alert.switch in record.layout.unmirrored or 0 < len(hidden) == len(causes):
        yield f"{alert} names a switch that had no mirror coverage"


def _borne_out(record: Record, alert: Alert) -> Iterator[str]:
    wire, listed = record.wire, {int(item.probe_id): item for item in alert.evidence}
    rows, on_wire = find(np.array(list(listed), np.uint64), wire.probe_id)
    true = 0
    for item, row, harmed in zip(listed.values(), rows, on_wire & wire.harmed[rows], strict=True):
        culprit = record.layout.switches[wire.switch[row]]
        open_ended = item.next is None and item.last_seen in record.layout.number
        at_boundary = open_ended or culprit in (item.last_seen, item.next)
        if harmed and culprit in (alert.switch, alert.peer) and at_boundary and wire.leg[row] == Leg[item.leg]:
            true += 1
    # A lost copy can move a boundary, so a little of the list may mislead.
    if true < 2 or len(listed) - true > max(1, len(listed) / 10):
        yield f"{alert}: the wire bears out only {true} of its {len(listed)} probes"
    if unmarked := np.count_nonzero(on_wire & ~wire.marked[rows]):
        yield f"{alert} lists {unmarked} unmarked probes"
