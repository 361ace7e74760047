"""Alerts, notices, maintenance and rules in one form, so that the present and the past are asked alike. No I/O."""

import math
import zlib
from collections.abc import Iterable, Iterator, Sequence
from functools import lru_cache

import numpy as np

from hopsight.base.records import AlertEvent, Notice, Reason
from hopsight.base.repairs import Work
from hopsight.ledger.alerts.state import CLAIMS, Alert
from hopsight.ledger.codec import NOTICES_CACHED
from hopsight.ledger.repairs.happening import Happening, without
from hopsight.ledger.repairs.stretch import SWITCH
from hopsight.repair.wiring import Place, Wiring, by_its_host
from hopsight.status.coverage import Picture
from hopsight.status.wording import describe_harm, describe_rule, duration
from hopsight.topology.addresses import address_text
from hopsight.topology.fabric import Fabric
from hopsight.topology.names import interface_of_nic

MITIGATED = "mitigated"
UNNOTICED_S = 10.0  # the promise: a part may have been at fault for so long before an alert names it
HEALTHY_ON_LINKS = Reason.watched, Reason.hosts_not_probed
OUT_OF_SIGHT = [reason for reason in Reason if reason.coverage == "unobserved" and reason != Reason.maintenance]


def coverage_of(picture: Picture, slots: np.uint64) -> np.ndarray:
    """A picture's coverage as SWITCH rows, with any gap in those slots."""
    switches, is_healthy = np.zeros(len(picture.fabric), SWITCH), np.isin(picture.reasons, HEALTHY_ON_LINKS)
    floors, port_floors = picture.floors()
    is_healthy &= not picture.blind
    switches["reasons"] = np.uint64(1) << picture.reasons.astype(np.uint64)
    switches["reasons"] |= np.isin(picture.own_reasons, OUT_OF_SIGHT) << picture.own_reasons.astype(np.uint64)
    switches["gaps"], switches["floor"] = ~is_healthy * slots, floors * is_healthy
    switches["port_gaps"], switches["port_floor"] = (port_floors >= 1) * slots, port_floors * (port_floors < 1)
    return switches


def faulty_places(claim: AlertEvent, wiring: Wiring) -> list[Place]:
    """Every part that the alert names, or that it lists among its possible causes."""
    if claim.is_of_group:
        return [Place(switch) for switch in claim.suspects]
    named = (wiring.place(claim.switch, part.peer, part.interface) for part in claim.all_parts)
    return list(dict.fromkeys([*named, *switches_in_place_of_links(claim)]))


def switches_in_place_of_links(claim: AlertEvent) -> Iterator[Place]:
    """Where the alert says that the fault is on a link, or else in a switch."""
    for causes in (part.either.causes for part in claim.all_parts if part.peer and part.either):
        if any(cause.kind == "link" for cause in causes):
            yield from (Place(switch) for cause in causes if cause.kind == "fault" for switch in cause.switches)


def scope_of(claim: AlertEvent, fabric: Fabric) -> str:
    """The scope of an alert's widest part."""
    if claim.is_of_group:
        return "group"
    if width := max(part.width for part in claim.all_parts):
        return ("chip", "switch")[width - 1]
    links = (part.peer in fabric.number or part.peer in fabric.prober_names for part in claim.all_parts)
    return "link" if any(links) else "host_port"


def of_alert(alert: Alert, wiring: Wiring, now: float, with_past: bool = False) -> Happening:
    """`with_past` is for the history, in which an alert that has eased must still show its worst."""
    places = _past_places(alert, wiring) if with_past else _places_of(alert.claim, wiring)
    end = alert.last.at if alert.state == "resolved" else now
    named, spans = ("alert", alert.fired.switch, str(alert.fired.seq)), [[alert.fired.at, max(end, alert.fired.at)]]
    if not with_past:
        return Happening(*named, alert.claim.severity, describe_harm(alert.claim), spans, [*dict.fromkeys(places)])
    earlier = [
        (graver.at, *_summary(Alert(tuple(event for event in alert.events if event.seq < graver.seq))))
        for graver in alert.worsenings
    ]
    return Happening(*named, *_summary(alert), spans, [*dict.fromkeys(places)], earlier)


def _summary(alert: Alert) -> tuple[str, str]:
    """The alert's worst severity, and its whole course in words."""
    worst = alert.worst
    text = describe_harm(worst)
    if worsenings := alert.worsenings:
        first = min(alert.stood, key=lambda claim: claim.seq)
        text = f"At first, {describe_harm(first)}. After {duration(worsenings[-1].at - alert.fired.at)}, {text}"
    elif worst is not alert.claim:
        text = f"At its worst, {text}"
    if worst is not alert.claim:
        text += f". It last said: {describe_harm(alert.claim)}"
    return worst.severity, text + acknowledgements(alert)


def acknowledgements(alert: Alert) -> str:
    taken = (event for event in alert.events if event.state == "acknowledged")
    return "".join(f". Acknowledged by {it.by}" + (f": {it.note}" if it.note else "") for it in taken)


def as_mitigated(alert: Happening, why: str, since: float, now: float) -> Happening:
    return alert._replace(tag=f"{alert.tag}/{MITIGATED}", kind=MITIGATED, text=why, spans=[[since, now]], earlier=())


def cut_out_mitigations(known: dict[tuple[str, str, str], Happening]) -> None:
    """Takes the times in which each alert was mitigated out of its spans. A node that was away files an open alert for
    all that time. Another may have seen it mitigated meanwhile."""
    for seen in [each for each in known.values() if each.kind == MITIGATED]:
        alert = known.get((seen.source, seen.switch, seen.tag.partition("/")[0]))
        if alert and (spans := without(alert.spans, seen.spans)):
            known[alert.key] = alert._replace(spans=spans)


def is_in_service(happening: Happening) -> bool:
    """Whether the happening is an alert whose parts carry traffic."""
    return happening.source == "alert" and happening.kind != MITIGATED


def _past_places(alert: Alert, wiring: Wiring) -> Iterable[tuple]:
    """Each that it has ever named, with its worst loss, and from when until when it may have been at fault."""
    claims, stood = [event for event in alert.events if event.state in CLAIMS], {claim.seq for claim in alert.stood}
    found: dict[tuple, tuple[float | None, float, float]] = {}
    for claim, until in zip(claims, [*(later.at for later in claims[1:]), math.inf], strict=False):
        for *place, loss in _places_of(claim, wiring) if claim.seq in stood else ():
            worst, since, _ = found.get(key := tuple(place), (None, claim.at - UNNOTICED_S, until))
            found[key] = max(loss, worst, key=lambda share: share or 0), since, until
    return [(*place, *said) for place, said in found.items()]


def within(happening: Happening, since: float, until: float) -> Happening:
    """The happening without the places that an alert named only at other times."""
    places = [place for place in happening.places if not place[4:] or (place[4] <= until and since <= place[5])]
    return as_of(happening, until)._replace(places=places)


def as_of(happening: Happening, until: float) -> Happening:
    """An alert as it stood at that time, if it became graver afterwards."""
    for graver_at, kind, text in happening.earlier:
        if until < graver_at:
            return happening._replace(kind=kind, text=text)
    return happening


def _places_of(claim: AlertEvent, wiring: Wiring) -> Iterator[tuple]:
    if claim.is_of_group:
        yield from ((switch, None, None, None) for switch in claim.suspects)
        return
    fabric = wiring.fabric
    for part in claim.all_parts:
        nics = wiring.nics_at(Place(claim.switch, part.peer)) if part.peer and part.peer not in fabric.number else []
        nics = [nic for nic in nics if interface_of_nic(fabric, nic) == part.interface]
        address = address_text(fabric, fabric.nic_address[nics[0]]) if nics else None
        yield claim.switch, part.peer, address, part.share_lost if part.claims_loss else None


def of_notices(notices: Iterable[Notice], since: float, now: float) -> Iterator[Happening]:
    spans = [[since, now]]
    for each in notices:
        tag, places = _tag_and_places(each.kind, each.switch, each.peer, *each.ports.items())
        yield Happening("notice", each.switch, tag, each.kind, each.text, spans, places)


@lru_cache(NOTICES_CACHED)
def _tag_and_places(kind: str, switch: str, peer: str | None, *ports: tuple[str, str]) -> tuple[str, Sequence[tuple]]:
    tag = f"{kind}/{peer or ''}/{zlib.crc32(' '.join(dict(ports)).encode()):x}"
    return tag, [(switch, host, address, None) for address, host in ports] or [(switch, peer, None, None)]


def of_picture(picture: Picture, works: Iterable[Work], since: float, now: float) -> Iterator[Happening]:
    """The notices, the maintenance, and the rules that hold probes back from single hosts."""
    yield from of_notices((notice for notice in picture.notices if notice.kind != "maintenance"), since, now)
    for work in works:
        text = f"{work.part} is in maintenance, by {work.by}" + (f": {work.note}" * bool(work.note))
        span, place = (
            [min(work.at, now), now],
            (*by_its_host(Place(work.switch, work.peer)), None, None),
        )
        yield Happening(
            "maintenance", work.switch, f"{work.peer or ''}/{work.at}", "maintenance", text, [span], [place]
        )
    for rule in picture.restricted.restriction.controls.rules if picture.restricted else ():
        if rule.scope == "host":
            places = [("", rule.name, None, None)]
            yield Happening(
                "rule", "", f"{rule.name}/{rule.kind}", rule.kind, describe_rule(rule), [[since, now]], places
            )
