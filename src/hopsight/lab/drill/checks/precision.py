"""Promise 2, in detail: an alert soon narrows to the faulty part, and gives about the right rate."""

import math
from collections.abc import Iterator

from hopsight.lab.drill.checks.downtime import Downtime
from hopsight.lab.drill.checks.limits import NARROW_S, RECOVERY_S
from hopsight.lab.drill.checks.matching import names, tells
from hopsight.lab.drill.record import Alert, Fault, Record
from hopsight.lab.network.clos import topology_of
from hopsight.lab.scenario import SwitchFault

RATE_FACTOR = 4
NEARLY_ALL = 0.9  # "every packet of some flows" is about true of such loss


def alerts_precise(record: Record) -> Iterator[str]:
    for fault, alerts in _settled(record):
        if not alerts:
            yield f"{fault} has no open alert, {NARROW_S:g} s after it was first named"
        for alert in alerts:
            if mistake := wrong_part(record, alert, fault.spec) or _wrong_rate(alert, fault.spec):
                yield f"{alert} {mistake}, for {fault}"


def every_alert_precise(record: Record) -> Iterator[str]:
    """The rule itself has no exception for a fault that is over by then, or for one with trouble beside it. This
    takes those, whose alerts `alerts_precise` and `alert_kinds_true` leave out. Here `loss` will do for any kind."""
    settled = {fault.index for fault, _ in _settled(record)}
    for fault, alerts in judged_for_precision(record):
        for alert in alerts if fault.index not in settled else ():
            wrong_kind = "has the wrong kind" if alert.kind not in {"loss", *_kinds(record, fault.spec)} else None
            if mistake := wrong_part(record, alert, fault.spec) or _wrong_rate(alert, fault.spec) or wrong_kind:
                yield f"{alert} {mistake}, for {fault}"


def judged_for_precision(record: Record) -> Iterator[tuple[Fault, list[Alert]]]:
    """Every due fault that was named, with what its alerts said 10 s later, or last said if they had resolved by
    then. A switch has one alert, so two faults on one switch or link are left out."""
    for fault in filter(record.must_alert, record.faults):
        if math.isinf(at := narrowed_by(record, fault)):
            continue
        others = (other for other in record.faults if other is not fault and other.ends & fault.ends)
        lately = (other for other in others if other.start < at and fault.start < other.end + RECOVERY_S)
        if all(_outweighs(fault.spec, other.spec) for other in lately):
            said = [alert for alert in record.claims if fault.start <= alert.seen_at <= at and names(alert, fault)]
            yield fault, alerts_for(record, fault, at) or said[-1:]


def alert_kinds_true(record: Record) -> Iterator[str]:
    for fault, alerts in _settled(record):
        yield from (
            f"{alert} has the wrong kind for {fault}"
            for alert in alerts
            if alert.kind not in _kinds(record, fault.spec)
        )


def narrowed_by(record: Record, fault: Fault) -> float:
    """The moment by which its alert must be precise; infinite if it never had one."""
    if tells(record.open_alert(fault.spec.switch, fault.start), fault):
        named_at = fault.start
    else:
        moments = (alert.seen_at for alert in record.claims if alert.seen_at >= fault.start and names(alert, fault))
        named_at = min(moments, default=float("inf"))
    return Downtime(record).deadline(named_at, NARROW_S)


def alerts_for(record: Record, fault: Fault, at: float) -> list[Alert]:
    return [alert for end in sorted(fault.ends) if (alert := record.open_alert(end, at)) and names(alert, fault)]


def wrong_part(record: Record, alert: Alert, fault: SwitchFault) -> str | None:
    """A link has one chip at each end, and a chip may have a single link."""
    if fault.peer:
        if {alert.switch, alert.peer} != {fault.switch, fault.peer}:
            return "does not name the link"
        return None if alert.chip is None or alert.chip == _chip_of_link(record, alert) else "names a sound chip"
    if alert.peer and (fault.chip is None or _chip_of_link(record, alert) != fault.chip):
        return "puts it on one link"
    return None if alert.chip in (None, fault.chip) else "names a sound chip"


def _settled(record: Record) -> Iterator[tuple[Fault, list[Alert]]]:
    """Each fault that lasts long enough with no other trouble at or beside it, and what its alerts then say."""
    for fault in filter(record.must_alert, record.faults):
        if (at := narrowed_by(record, fault)) > fault.end:
            continue
        near = record.layout.around(fault.ends & record.layout.number.keys())
        others = (o for o in record.faults + record.mirror_trouble if o is not fault and o.switches & near)
        lately = (other for other in others if other.start < at and fault.start < other.end + RECOVERY_S)
        if not near & record.layout.unmirrored and all(_outweighs(fault.spec, other.spec) for other in lately):
            yield fault, alerts_for(record, fault, at)


def _outweighs(fault: SwitchFault, other: object) -> bool:
    """Whether it is the other one, grown much worse."""
    if not isinstance(other, SwitchFault) or other.switch != fault.switch or 10 * other.rate > fault.rate:
        return False
    return all(spec.kind == "loss" and spec.peer is None and spec.chip is None for spec in (fault, other))


def _wrong_rate(alert: Alert, fault: SwitchFault) -> str | None:
    uneven = fault.every or fault.per_bytes or fault.burst_ms or fault.min_bytes or fault.chip is not None
    if fault.kind != "loss" or uneven or fault.rate / RATE_FACTOR <= (alert.loss or 0) <= fault.rate * RATE_FACTOR:
        return None
    return "has the wrong rate"


def _chip_of_link(record: Record, alert: Alert) -> int:
    switch = next(switch for switch in topology_of(record.scenario).switches if switch.name == alert.switch)
    return dict(zip(switch.ports, switch.chips, strict=False)).get(alert.peer or "", 0)


def _kinds(record: Record, fault: SwitchFault) -> set[str]:
    if fault.kind != "loss":
        return {fault.kind.removeprefix("switch_")}
    every_packet = fault.rate == 1 and fault.peer is None and fault.chip is None and not fault.min_bytes
    every_way_in = fault.direction == "any" or (record.layout.tier_of(fault.switch), fault.direction) == ("tor", "down")
    shows_nothing = every_packet and every_way_in and fault.eats_mirror
    is_true = {"loss": True, "blackhole": fault.rate >= NEARLY_ALL, "down": shows_nothing}
    is_true["corruption"] = bool(fault.per_bytes and record.of_kind("cut_through"))  # later copies show the damage
    return {kind for kind, true in is_true.items() if true}
