"""The parts that traffic does not use or should not rely on, and the alerts whose parts are out of service. No I/O."""

from collections.abc import Iterable, Iterator

import numpy as np

from hopsight.api.coverage import Picture
from hopsight.api.repair.happenings import faulty_places, switches_in_place_of_links
from hopsight.api.repair.wiring import Place, Wiring
from hopsight.api.web.host import PORT_TROUBLE, SILENCES
from hopsight.base.records import AlertEvent
from hopsight.base.repairs import Work
from hopsight.ledger.alerts.state import AlertState

SHUT = "link_shut", "out_of_service"  # kinds of notice


def shut_places(picture: Picture, wiring: Wiring) -> set[Place]:
    """Routing is seen to go round these. A notice outlasts its probes, so it counts only while they go on."""
    said = {wiring.place(n.switch, n.peer) for n in picture.notices if n.kind in SHUT} | {*map(Place, picture.off)}
    number = picture.fabric.number
    return {place for place in said if not any(picture.is_unprobed[number[end]] for end in place if end in number)}


def absences(picture: Picture, wiring: Wiring, alerts: AlertState, works: Iterable[Work]) -> dict[Place, str]:
    """Each with the gravest of its reasons: faulty, maintenance, down or shut."""
    found = {
        Place(notice.switch, host): "faulty" if notice.kind == "last_hop_loss" else "down"
        for notice in picture.notices
        if notice.kind in (*PORT_TROUBLE, *SILENCES)
        for host in notice.ports.values()
    }
    claims = [alert.claim for alert in alerts.worst_first()]
    found |= {place: "faulty" for claim in claims for place in _broken(claim, wiring) if place not in found}
    found |= {Place(work.switch, work.peer): "maintenance" for work in works}
    found |= {Place(claim.switch): "down" for claim in claims if claim.kind == "down" and not claim.either}
    return found | dict.fromkeys(shut_places(picture, wiring), "shut")


def _broken(claim: AlertEvent, wiring: Wiring) -> Iterator[Place]:
    """A congested part counts too, since it can take no more traffic. A chip stands for its links."""
    fabric = wiring.fabric
    if claim.is_of_group or claim.switch not in fabric.number:
        yield from faulty_places(claim, wiring)
        return
    yield from switches_in_place_of_links(claim)
    for part in claim.all_parts:
        if part.peer or part.chip is None:
            yield wiring.place(claim.switch, part.peer)
        else:
            switch = fabric.number[claim.switch]
            ports = zip(wiring.ports(switch), fabric.port_chip[fabric.ports(switch)], strict=True)
            yield from (wiring.place(claim.switch, peer) for (_, peer), chip in ports if chip == part.chip)


def mitigations(picture: Picture, wiring: Wiring, alerts: AlertState) -> dict[str, str]:
    """For each open alert all of whose parts are seen to be out of service, a sentence that says so."""
    shut, found = shut_places(picture, wiring), {}
    for switch in alerts.open if shut else ():
        causes = [_why_unused(place, shut, wiring) for place in _broken(alerts.last[switch].claim, wiring)]
        if causes and all(causes):
            found[switch] = f"{', and '.join([*dict.fromkeys(causes)][:3])}, so no traffic crosses the fault"
    return found


def _why_unused(place: Place, shut: set[Place], wiring: Wiring) -> str:
    """Empty if it is in use."""
    if place.peer and place in shut:
        return f"the link {place} is shut"
    for end in filter(None, place):
        if (number := wiring.fabric.number.get(end)) is None or number >= wiring.fabric.first_tor:
            continue  # a ToR that is off has taken its rack with it, and may have died
        links = range(*wiring.uplinks[number : number + 2])
        if Place(end) in shut or (links and all(wiring.place_of_link(link) in shut for link in links)):
            downlinks = np.flatnonzero(wiring.upper == number).tolist()  # over which it would still join its racks
            if Place(end) in shut or sum(wiring.place_of_link(link) not in shut for link in downlinks) < 2:
                return f"{end} is out of service"
    return ""
