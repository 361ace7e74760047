"""Promise 2, in detail: an alert soon narrows to the faulty part, and gives about the right rate."""

import math
from collections.abc import Callable, Iterator, Sequence
from dataclasses import replace
from itertools import pairwise
from typing import Any

from hopsight.plan.classes import parts_of
from hopsight_lab.checks.downtime import Downtime
from hopsight_lab.checks.limits import NARROW_S, RECOVERY_S, RESOLVE_S
from hopsight_lab.checks.matching import names, tells
from hopsight_lab.checks.reach import way_over_link
from hopsight_lab.network.clos import topology_of
from hopsight_lab.record.record import Alert, Episode, Fault, Record
from hopsight_lab.scenario.schema import SwitchFault

RATE_FACTOR = 4
VAGUE = "is too vague:"  # begins a complaint about an alert that is true, but says less than is due
NEARLY_ALL = 0.9  # "every packet of some flows" is about true of such loss


def alerts_precise(record: Record) -> Iterator[str]:
    for fault, alerts in settled(record):
        if not alerts:
            yield f"{fault} has no open alert, {NARROW_S:g} s after it was first named"
        for alert in alerts:
            yield from _mistakes(record, alert, fault, wrong_part, _wrong_rate)


def every_alert_precise(record: Record) -> Iterator[str]:
    """The rule itself has no exception for a fault that is over by then, or for one with trouble beside it. This
    takes those, whose alerts `alerts_precise` and `alert_kinds_true` leave out. Here `loss` will do for any kind."""
    taken = {fault.index for fault, _ in settled(record)}
    for fault, alerts in judged_for_precision(record):
        for alert in alerts if fault.index not in taken else ():
            yield from _mistakes(record, alert, fault, wrong_part, _wrong_rate, _wrong_kind)


def alert_details_true(record: Record) -> Iterator[str]:
    """An alert need not give a direction, a class or a size. One that it gives must be the fault's."""
    for fault, alerts in judged_for_precision(record):
        for alert in alerts:
            yield from _mistakes(record, alert, fault, _wrong_direction, _wrong_class, _wrong_size)


def _mistakes(
    record: Record, alert: Alert, fault: Fault, *tests: Callable[[Record, Alert, SwitchFault], str | None]
) -> Iterator[str]:
    mistakes = (wrong(record, alert, fault.spec) for wrong in tests)
    return (f"{alert} {mistake}, for {fault}" for mistake in mistakes if mistake)


def no_fault_hidden(record: Record) -> Iterator[str]:
    """Checks two faults on one switch or link, which may have to share an alert. Its parts and their classes must leave
    out neither, and all else that it says must be true of one. It may take 10 s to forget a fault that has ended."""
    alone = {fault.index for fault, _ in judged_for_precision(record)}
    for fault in filter(record.must_alert, record.faults):
        if fault.index in alone or (at := narrowed_by(record, fault)) > min(fault.end, record.cut_at):
            continue
        forgotten_at = Downtime(record).deadline
        lately = [f.spec for f in record.faults if f.ends & fault.ends and f.start < at < forgotten_at(f.end, NARROW_S)]
        alerts = [part for alert in alerts_for(record, fault, at) for part in alert.parts or [alert]]
        mistakes = [_leaves_out(record, alert, fault.spec, is_shared=len(lately) > 1) for alert in alerts]
        if alerts and all(mistakes):
            yield f"{alerts[0]} {mistakes[0]}, and so hides {fault}"
        for alert in alerts:
            for wrong in (_wrong_kind, _wrong_direction, _wrong_size):
                if all(mistakes := [wrong(record, alert, spec) for spec in (fault.spec, *lately)]):
                    yield f"{alert} {mistakes[0]}, for {fault} and any other fault there"


def listed_links_true(record: Record) -> Iterator[str]:
    """Each link among an alert's several parts has a fault, or had one that is not yet due its all-clear."""
    resolved_by = Downtime(record).deadline
    for part in (part for alert in record.claims for part in alert.parts if part.peer):
        lately = (fault for fault in record.faults if fault.start <= part.seen_at <= resolved_by(fault.end, RESOLVE_S))
        if not any(names(part, fault) and fault.spec.peer in (part.switch, part.peer) for fault in lately):
            yield f"{part} is listed as a part, and that link has no fault"


def unlocated_loss_true(record: Record) -> Iterator[str]:
    """An alert says that other packets are lost at or next to its switch only for a recent event there, which is not
    at a link or chip that it names."""
    for history in record.history.values():
        for before, alert in pairwise(history):
            if alert.has_unlocated_loss and not before.has_unlocated_loss:
                near, parts = record.layout.around({alert.switch}), alert.parts or [alert]
                lately = (it for it in record.episodes if it.start < alert.seen_at < it.end + 2 * NARROW_S)
                if all(_is_named_by(record, parts, it) for it in lately if it.switches & near):
                    yield f"{alert} says that other packets are lost there, and no event loses any"


def _is_named_by(record: Record, parts: Sequence[Alert], event: Episode[Any]) -> bool:
    spec = event.spec
    return isinstance(spec, SwitchFault) and any(names(it, event) and not wrong_part(record, it, spec) for it in parts)


def judged_for_precision(record: Record) -> Iterator[tuple[Fault, list[Alert]]]:
    """Every due fault that was named, with what its alerts said 10 s later, or last said if they had resolved by
    then. A switch has one alert, so two faults on one switch or link are left to `no_fault_hidden`."""
    for fault in _judged(record):
        if math.isinf(at := narrowed_by(record, fault)):
            continue
        others = (other for other in record.faults if other is not fault and other.ends & fault.ends)
        lately = (other for other in others if other.start < at and fault.start < other.end + RECOVERY_S)
        if all(_outweighs(fault.spec, other.spec) for other in lately):
            said = [alert for alert in record.claims if fault.start <= alert.seen_at <= at and names(alert, fault)]
            yield fault, alerts_for(record, fault, at) or said[-1:]


def alert_kinds_true(record: Record) -> Iterator[str]:
    for fault, alerts in settled(record):
        yield from (
            f"{alert} " + f"{VAGUE} it " * (alert.kind == "loss") + f"has the wrong kind for {fault}"
            for alert in alerts
            if alert.kind not in _kinds(record, fault.spec) and not alert.is_of_group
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
    """What is wrong with the link or chip that the alert names, if anything. A link has one chip at each end, and a
    chip may have a single link. In a strict record the alert may neither hedge, nor give a link for a chip."""
    listed = alert.either.causes if alert.either and not record.is_strict else []
    causes = {(cause.kind, *cause.switches) for cause in listed}
    if fault.peer:
        is_listed = causes & {("link", fault.switch, fault.peer), ("link", fault.peer, fault.switch)}
        if is_listed and (alert.peer, alert.chip) == (None, None) and _is_only_uplink(record, alert.switch, fault):
            return None  # it says that link or its switch, which then give the same packets
        if {alert.switch, alert.peer} != {fault.switch, fault.peer}:
            is_true = alert.peer is None and (
                alert.chip is None or alert.chip == _chip_of_link(record, replace(alert, peer=fault.peer))
            )
            return f"{VAGUE} it " * is_true + "does not name the link"
        if record.is_strict and not alert.interface:
            return "does not name the interface"
        return None if alert.chip is None or alert.chip == _chip_of_link(record, alert) else "names a sound chip"
    links = {("link", alert.switch, alert.peer), ("link", alert.peer, alert.switch)}
    if ("fault", fault.switch) in causes and causes & links:
        return None  # it says that the fault is on that link, or anywhere in this switch
    if alert.peer and (record.is_strict or fault.chip is None or _chip_of_link(record, alert) != fault.chip):
        return "puts it on one link"
    return None if alert.chip in (None, fault.chip) else "names a sound chip"


def _judged(record: Record) -> list[Fault]:
    """The faults whose alerts must be precise: in a strict record, also those that were not due. A run that is cut
    short may end too soon."""
    due = (fault for fault in record.faults if record.is_strict or record.must_alert(fault))
    return [fault for fault in due if narrowed_by(record, fault) <= record.cut_at]


def _is_only_uplink(record: Record, switch: str, fault: SwitchFault) -> bool:
    layout = record.layout
    above = {near for near in layout.neighbours(switch) if layout.number[near] < layout.number[switch]}
    return above | {switch} == {fault.switch, fault.peer}


def settled(record: Record) -> Iterator[tuple[Fault, list[Alert]]]:
    """Each fault that lasts long enough with no other trouble at or beside it, and what its alerts then say. In a
    strict record only another fault on the same switch or link counts as such trouble."""
    for fault in _judged(record):
        if (at := narrowed_by(record, fault)) > fault.end:
            continue
        near = record.layout.around(fault.ends & record.layout.number.keys())
        trouble, is_mirrored = record.faults + record.mirror_trouble, not near & record.layout.unmirrored
        if record.is_strict:
            near, trouble, is_mirrored = fault.ends, [*record.faults], True
        others = (other for other in trouble if other is not fault and other.switches & near)
        lately = (other for other in others if other.start < at and fault.start < other.end + RECOVERY_S)
        if is_mirrored and all(_outweighs(fault.spec, other.spec) for other in lately):
            yield fault, alerts_for(record, fault, at)


def _outweighs(fault: SwitchFault, other: object) -> bool:
    """Whether it is the other one, grown much worse."""
    if not isinstance(other, SwitchFault) or other.switch != fault.switch or 10 * other.rate > fault.rate:
        return False
    return all(spec.kind == "loss" and spec.peer is None and spec.chip is None for spec in (fault, other))


def _leaves_out(record: Record, alert: Alert, fault: SwitchFault, is_shared: bool) -> str | None:
    """How the alert fails to cover this fault, if it does. An alert that is shared may name the whole switch, or the
    chip, for a fault on one of its links."""
    if is_shared and fault.peer and (alert.switch, alert.peer) == (fault.switch, None):
        alert = replace(alert, peer=fault.peer)
    return wrong_part(record, alert, fault) or _wrong_class(record, alert, fault)


def _wrong_kind(record: Record, alert: Alert, fault: SwitchFault) -> str | None:
    return None if alert.kind in {"loss", *_kinds(record, fault)} or alert.is_of_group else "has the wrong kind"


def _wrong_direction(record: Record, alert: Alert, fault: SwitchFault) -> str | None:
    """What is wrong with the alert's direction, if anything. Loss both ways is truly loss on the way down, but `across`
    says that both were spared. Over a link, packets go the same way whichever end is named."""
    if fault.peer:
        true = {fault.direction, way_over_link(record.layout, fault)}
    else:
        true = {"down", "up"} if fault.direction == "any" else {fault.direction}
    return None if alert.direction in {"any", *true} else f"says that the loss is on the way {alert.direction}"


def _wrong_class(record: Record, alert: Alert, fault: SwitchFault) -> str | None:
    queue, family = parts_of(alert.traffic_class or "")
    is_true = queue in ("", fault.queue) and family in ("", f"IPv{fault.family}")
    return None if is_true else f"says that the loss is in the class {alert.traffic_class} alone"


def _wrong_size(record: Record, alert: Alert, fault: SwitchFault) -> str | None:
    """What is wrong with the alert's claim about size, if anything. Corruption spares the resets, which are small and
    go up."""
    spares_resets = fault.kind == "corruption" and fault.direction in ("any", "up")
    spares_small = fault.min_bytes or fault.per_bytes or spares_resets
    return "says that the loss is mainly of large packets" if alert.large_packets and not spares_small else None


def _wrong_rate(record: Record, alert: Alert, fault: SwitchFault) -> str | None:
    """What is wrong with an alert's rate. A bundle's may lie between one member's loss and the mean of them all."""
    least = fault.rate / (1 if fault.member is None else record.scenario.fabric.members(fault.switch, str(fault.peer)))
    if not has_one_rate(fault) or least / RATE_FACTOR <= (alert.loss or 0) <= fault.rate * RATE_FACTOR:
        return None
    return "has the wrong rate"


def has_one_rate(fault: SwitchFault) -> bool:
    uneven = fault.every or fault.per_bytes or fault.burst_ms or fault.min_bytes or fault.chip is not None
    return fault.kind == "loss" and not uneven


def _chip_of_link(record: Record, alert: Alert) -> int:
    switch = next(switch for switch in topology_of(record.scenario).switches if switch.name == alert.switch)
    return dict(zip(switch.ports, switch.chips, strict=False)).get(alert.peer or "", 0)


def _kinds(record: Record, fault: SwitchFault) -> set[str]:
    """The kinds by which an alert may call this fault. A black hole for every flow drops just the packets that 100%
    loss does."""
    if record.is_strict or (fault.kind != "loss" and (fault.kind, fault.rate) != ("blackhole", 1)):
        return {fault.kind.removeprefix("switch_")}
    every_class = fault.queue == "any" or set(record.scenario.classes) == {fault.queue}
    every_class = every_class and not fault.family
    every_size = not (fault.min_bytes or fault.per_bytes)
    every_packet = fault.rate == 1 and fault.peer is None and fault.chip is None and every_size and every_class
    every_way_in = fault.direction == "any" or (record.layout.tier_of(fault.switch), fault.direction) == ("tor", "down")
    shows_nothing = every_packet and every_way_in and fault.eats_mirror
    is_true = {"loss": fault.kind == "loss", "blackhole": fault.rate >= NEARLY_ALL, "down": shows_nothing}
    is_true["corruption"] = bool(fault.per_bytes and record.of_kind("cut_through"))  # later copies show the damage
    return {kind for kind, true in is_true.items() if true}
