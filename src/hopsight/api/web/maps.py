"""The console's map: the switches and links of a pod or of a small fabric, and the ports of a switch. No I/O."""

from collections import defaultdict
from collections.abc import Iterable

import numpy as np

from hopsight.api.web.schema import MapLink, MapNode, MapView, PortLine
from hopsight.base.repairs import Pause, StandingQueue, Work
from hopsight.ledger.alerts.state import AlertState
from hopsight.repair.wiring import NotFound, Place, Wiring
from hopsight.status.coverage import Picture

MOST_DRAWN = 160  # chosen: switches; as in the page's map.js
MOST_ABOVE = 16  # chosen: with more switches above a pod, those that link to the same ones are drawn as one


def link_states(
    wiring: Wiring, picture: Picture, alerts: AlertState, works: Iterable[Work], queues: Iterable[StandingQueue | Pause]
) -> dict[Place, str]:
    """The state of each link about which anything is known. Each line overrides those before it."""
    states = {Place(work.switch, work.peer): "maintenance" for work in works if work.peer}
    states |= {wiring.place(queue.switch, queue.peer): "queue" for queue in queues}
    states |= {Place(notice.switch, host): "notice" for notice in picture.notices for host in notice.ports.values()}
    for claim in (alert.claim for alert in alerts.worst_first()[::-1]):
        links = (part for part in claim.all_parts if part.peer)
        states |= {wiring.place(claim.switch, part.peer, part.interface): part.severity for part in links}
    return states | {wiring.place(n.switch, n.peer): "shut" for n in picture.notices if n.kind == "link_shut"}


def map_of(wiring: Wiring, pod: str, states: dict[Place, str]) -> MapView:
    """The map of a pod, or without one of the whole fabric."""
    fabric = wiring.fabric
    is_inside = np.array([pod in ("", own) for own in fabric.pods])
    if not is_inside.any() or (not pod and len(fabric) > MOST_DRAWN):
        raise NotFound(f"the topology has no pod {pod}" if pod else "the fabric is too large to draw whole")
    links, lowers = np.flatnonzero(is_inside[wiring.lower]).tolist(), defaultdict[int, list[int]](list)
    for link in (link for link in links if not is_inside[wiring.upper[link]]):
        lowers[int(wiring.upper[link])].append(int(wiring.lower[link]))
    groups = defaultdict[object, list[int]](list)
    for upper in sorted(lowers):
        groups[tuple(lowers[upper]) if len(lowers) > MOST_ABOVE else upper].append(upper)
    members = [*groups.values(), *([switch] for switch in np.flatnonzero(is_inside).tolist())]
    node_of, drawn = {switch: at for at, switches in enumerate(members) for switch in switches}, {}
    for link in links:
        place, upper, lower = wiring.place_of_link(link), node_of[wiring.upper[link]], node_of[wiring.lower[link]]
        drawn[upper, lower, states.get(place, "")] = str(place)
    for place, (one, other) in zip(wiring.side_places, wiring.sideways[0].T.tolist(), strict=True):
        if one in node_of and other in node_of and node_of[one] != node_of[other]:
            drawn[node_of[one], node_of[other], states.get(place, "")] = str(place)
    return MapView(
        nodes=[
            MapNode(switches=[fabric.names[n] for n in own], tier=fabric.tiers[own[0]], level=fabric.level[own[0]])
            for own in members
        ],
        links=[
            MapLink(upper=upper, lower=lower, state=state, part=part) for (upper, lower, state), part in drawn.items()
        ],
    )


def ports_of(wiring: Wiring, switch: int, states: dict[Place, str]) -> list[PortLine]:
    fabric, name = wiring.fabric, wiring.fabric.names[switch]
    return [
        PortLine(
            interface=interface,
            peer=peer,
            peer_kind="switch" if peer in fabric.number else "prober" if peer in fabric.prober_names else "host",
            peer_interfaces=wiring.interfaces(peer, name),
            part=str(place := wiring.place(name, peer, interface)),
            state=states.get(place) or states.get(Place(name, peer), ""),
        )
        for interface, peer in wiring.ports(switch)
    ]
