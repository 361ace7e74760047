"""Promise 5: each switch's alert events come in order, and none that was seen or acknowledged is ever lost."""

from collections import defaultdict
from collections.abc import Iterator
from dataclasses import replace

from hopsight_lab.checks.downtime import Downtime
from hopsight_lab.checks.matching import causes_of
from hopsight_lab.record.record import Alert, Record

HANDED_OVER_S = 3.0  # measured: the ledger took 2 s to get the 50 events of an outage
MAY_FOLLOW = {
    None: {"firing"},
    "firing": {"updated", "acknowledged", "resolved"},
    "updated": {"updated", "acknowledged", "resolved"},
    "acknowledged": {"updated", "resolved"},
    "resolved": {"firing"},
}


def alerts_ordered(record: Record) -> Iterator[str]:
    yield from _in_order(record.alerts, "first")
    yield from _in_order(record.final_alerts, "second")


def alerts_durable(record: Record) -> Iterator[str]:
    kept = {alert.key: alert for alert in record.final_alerts}
    for alert in record.alerts:
        if alert.key not in kept:
            yield f"{alert} was lost in the restart"
        elif _as_seen_at(kept[alert.key], alert.seen_at) != _as_seen_at(alert, alert.seen_at):
            yield f"{alert} changed in the restart"
    for switch, seq in record.acks:
        if (switch, seq) not in kept or kept[switch, seq].state != "acknowledged":
            yield f"the confirmed acknowledgement {switch} #{seq} was lost"


def _as_seen_at(alert: Alert, at: float) -> Alert:
    return replace(alert, seen_at=at, parts=tuple(replace(part, seen_at=at) for part in alert.parts))


def alerts_acknowledged(record: Record) -> Iterator[str]:
    """One that came and went while the stores had no quorum reaches the feed together with its end, and is refused."""
    firing, no_quorum = (
        [it for it in record.firing if it.seen_at < record.scenario.duration],
        Downtime(record).no_quorum,
    )
    fired = {
        alert.switch
        for alert in firing
        if not no_quorum.near(alert.seen_at) or record.open_alert(alert.switch, alert.seen_at + HANDED_OVER_S)
    }
    for switch in sorted(fired - {switch for switch, _ in record.acks}):
        yield f"the alert on {switch} could not be acknowledged"


def alerts_fire_once(record: Record) -> Iterator[str]:
    """Each firing of an open alert needs a fault of its own: one fault that is told in two ways pages twice.
    In a strict record, so does a firing after an all-clear, and its fault must be newer than the last firing."""
    open_firings = defaultdict[str, list[Alert]](list)
    for alert in record.alerts:
        firings = open_firings[alert.switch]
        if alert.state == "resolved" and not record.is_strict:
            firings.clear()
        elif alert.state == "firing" and alert.key not in {firing.key for firing in firings}:
            firings.append(alert)
            newest_first = (sorted(causes_of(record, firing), key=lambda cause: -cause.start) for firing in firings)
            causes = {cause.index for each in newest_first for cause in (each[:1] if record.is_strict else each)}
            if len(firings) > max(1, len(causes)):
                yield f"{alert} fires again, as `{alert.kind}` after `{firings[-2].kind}`, with no other fault"


def _in_order(alerts: list[Alert], reading: str) -> Iterator[str]:
    """Checks the order of each switch's events. The feed has a cursor, so even an unchanged repeat is out of order. An
    open alert may fire again only for another kind of fault, link or chip."""
    last: dict[str, tuple[int, str | None]] = defaultdict(lambda: (0, None))
    faults: defaultdict[str, set[tuple]] = defaultdict(set)  # what each switch has fired for since it last resolved
    for alert in alerts:
        (seq, state), fault = last[alert.switch], alert.part
        another_fault = alert.state == "firing" and fault not in faults[alert.switch]
        faults[alert.switch] = set() if alert.state == "resolved" else faults[alert.switch] | {fault}
        if alert.seq != seq + 1 or not (alert.state in MAY_FOLLOW[state] or another_fault):
            yield f"in the {reading} reading, {alert} is `{alert.state}` and follows #{seq}, `{state}`"
        last[alert.switch] = alert.seq, alert.state
