"""The parts that traffic does not use or should not rely on, and the alerts whose parts are out of service. No I/O."""

from collections.abc import Iterable, Iterator

from hopsight.base.records import AlertEvent
from hopsight.base.repairs import Pause, Work
from hopsight.ledger.alerts.state import AlertState
from hopsight.repair.happenings import HEALTHY_ON_LINKS, faulty_places, switches_in_place_of_links
from hopsight.repair.parts import Parts, shared_parts
from hopsight.repair.patterns import split_term
from hopsight.repair.wiring import Place, Wiring
from hopsight.status.coverage import Picture

# By the kind of their notice. The ports of a server that answers on none are not among them: they are unknown.
PORTS = {"last_hop_loss": "faulty", "host_port_silent": "down", "hosts_off": "down"}
UNPLACED_LOSS = "ambiguous_loss", "unobserved_loss"


def absences(parts: Parts, works: Iterable[Work], pauses: Iterable[Pause] = ()) -> dict[Place, str]:
    """The parts that carry no traffic or should not, each with the gravest of its reasons: faulty, maintenance, down or
    shut."""
    notices = (notice for notice in parts.picture.notices if notice.kind in PORTS)
    found = {Place(notice.switch, host): PORTS[notice.kind] for notice in notices for host in notice.ports.values()}
    claims = [alert.claim for alert in parts.alerts.worst_first()]
    found |= {place: "faulty" for claim in claims for place in _broken(claim, parts.wiring) if place not in found}
    found |= {place: "faulty" for place in _paused(pauses, parts.wiring) if place not in found}
    found |= {Place(work.switch, work.peer): "maintenance" for work in works}
    found |= dict.fromkeys(sorted(parts.dead | parts.stopped, key=str), "down")
    return found | dict.fromkeys(sorted(parts.shut, key=str), "shut")


def _paused(pauses: Iterable[Pause], wiring: Wiring) -> Iterator[Place]:
    """The links and ports at which a pause begins, or may. Like a congested one, such a part can take no more
    traffic."""
    for pause in pauses:
        nics = wiring.nics_with(pause.switch, pause.address) if pause.address else []
        yield from [*map(wiring.place_of_nic, nics)] or [wiring.place(pause.switch, pause.peer)]
        yield from (wiring.place(*split_term(link, wiring.fabric.number)) for link in pause.or_at)


def exposed_places(claim: AlertEvent, wiring: Wiring) -> list[Place]:
    """The places behind which lie the servers that an alert affects. Not a chip's links, if that may have a prober's
    port or that of a server above the racks."""
    places, fabric = [*_broken(claim, wiring)], wiring.fabric
    is_vague = claim.switch in fabric.upper_switches or any(place.peer in fabric.prober_names for place in places)
    return faulty_places(claim, wiring) if is_vague else places


def _broken(claim: AlertEvent, wiring: Wiring) -> Iterator[Place]:
    """The parts that an alert takes out of a drain's count. A congested part counts too, since it can take no more
    traffic. A chip stands for its links."""
    fabric = wiring.fabric
    if claim.is_of_group or claim.switch not in fabric.number:
        yield from faulty_places(claim, wiring)
        return
    yield from switches_in_place_of_links(claim)
    for part in claim.all_parts:
        if part.peer or part.chip is None:
            yield wiring.place(claim.switch, part.peer, part.interface)
        else:
            switch = fabric.number[claim.switch]
            ports = zip(wiring.ports(switch), fabric.port_chip[fabric.ports(switch)], strict=True)
            yield from (wiring.place(claim.switch, peer) for (_, peer), chip in ports if chip == part.chip)


def mitigations(picture: Picture, wiring: Wiring, alerts: AlertState) -> dict[str, str]:
    """For each open alert all of whose parts are seen to be out of service, a sentence that says so."""
    if not alerts.open:
        return {}
    wiring = wiring if wiring.fabric is picture.fabric else Wiring(picture.fabric)  # just after a change of topology
    parts, found = shared_parts(picture, wiring, alerts), {}
    for switch in alerts.open if parts.shut else ():
        causes = [_why_unused(place, parts) for place in _broken(alerts.last[switch].claim, wiring)]
        if causes and all(causes) and _is_otherwise_sound(switch, parts):
            found[switch] = f"{', and '.join([*dict.fromkeys(causes)][:3])}, so no traffic crosses the fault"
    return found


def _is_otherwise_sound(switch: str, parts: Parts) -> bool:
    """Whether the switch is sound but for its alerted link. An alert may name one link of a switch that loses on others
    too. So the rest must be healthy, or out as well."""
    number = parts.wiring.fabric.number.get(switch)
    return number is not None and (
        parts.picture.own_reasons[number] in HEALTHY_ON_LINKS or bool(_why_unused(Place(switch), parts))
    )


def _why_unused(place: Place, parts: Parts) -> str:
    """Why a part is not in use; empty if it may be. A switch that is cut off from the probers still joins any two
    switches below it."""
    wiring = parts.wiring
    if place.peer and place in parts.shut:
        return f"the link {place} is shut"
    for end in filter(None, place):
        number = wiring.fabric.number.get(end)
        if number is None or number >= wiring.fabric.first_tor or wiring.has_hosts[number]:
            continue  # a ToR that is off has taken its rack with it, and may have died
        links = range(*wiring.uplinks[number : number + 2])
        is_cut_off = Place(end) in parts.shut or (links and parts.shut.issuperset(map(wiring.place_of_link, links)))
        if is_cut_off and parts.links_left_below(number) < 2 and not _has_loss_beside(number, parts):
            return f"{end} is out of service"
    return ""


def _has_loss_beside(switch: int, parts: Parts) -> bool:
    """Whether there is unexplained loss at or next to the switch. A switch that is back with no mirror and no IP-in-IP
    still seems to be off. What it drops shows only as loss near its neighbours that nothing accounts for."""
    wiring = parts.wiring
    near = {switch, *wiring.lower[wiring.upper == switch].tolist(), *wiring.upper[wiring.lower == switch].tolist()}
    return any(n.kind in UNPLACED_LOSS and wiring.fabric.number.get(n.switch) in near for n in parts.picture.notices)
