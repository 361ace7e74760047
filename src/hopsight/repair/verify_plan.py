"""Which probes verify a part: a leg for each of its links, each with its control. No I/O."""

import math
import secrets

import numpy as np

from hopsight.base.config import Probing, Promise
from hopsight.base.repairs import Leg, Verification
from hopsight.ledger.alerts.state import AlertState
from hopsight.plan.classes import class_names, without_traffic
from hopsight.repair.happenings import faulty_places
from hopsight.repair.patterns import BadQuestion
from hopsight.repair.verify_schema import LEAST_S, VerifyRequest
from hopsight.repair.wiring import Place, Wiring
from hopsight.status.wording import listed
from hopsight.topology.addresses import address_text, families_of, has_family
from hopsight.topology.graph import ACROSS
from hopsight.topology.names import may_be_bonded

EXPECTED_LOSSES = (
    16  # derived: on a leg that loses just `under`. One that loses a quarter of that passes 19 times in 20
)
LOOPBACKS_MORE = 1.5  # derived: twice `under` then fails 19 times in 20, not 17. Hosts would take as much longer
SWITCH_SHARE = 0.25  # chosen: of the promised loss, for `under`; above the background of a loopback's seven hops
LEG_RATE, MOST_RATE = 10_000, 200_000  # chosen: probes a second, on one link and in all; the last is 2.4 Gbit/s
NIC_SHARE = 0.2  # derived: of `nic_cap`; the baseline may take half, and the probers lend half of the rest
LONGEST_BY_DEFAULT_S, SIBLINGS = 120, 2
WHICH_CABLE = "no probe shows which cable of"
NOT_BY_LOOPBACKS = {
    "blackhole": "its open alert is for a black hole, which probes on other flows cannot rule out",
    "congestion": "its open alert is for congestion, which comes and goes with the load",
}


def id_at(moment: float) -> str:
    return f"{int(max(moment, 0) * 1000):011x}"


def plan(
    asked: VerifyRequest, wiring: Wiring, alerts: AlertState, promise: Promise, probing: Probing, now: float
) -> Verification:
    fabric, (part, places) = wiring.fabric, _places(asked.part, wiring)
    links, nics = _links_and_nics(places, wiring)
    own = {*places, *map(wiring.place_of_link, links), *(wiring.place_of_nic(nic) for nic in nics)}
    own |= _side_links(places, wiring).keys()
    own |= {Place(end) for place in places for end in place if end}
    faults = {place: alert.claim for alert in alerts.worst_first() for place in faulty_places(alert.claim, wiring)}
    claims, elsewhere = [faults[place] for place in own & faults.keys()], faults.keys() - own
    is_above = wiring.above(fabric.nic_switch[nics])
    on_the_way = (
        p for p in elsewhere if all(end in fabric.number and is_above[fabric.number[end]] for end in p if end)
    )
    legs = _legs(wiring, places, links, nics, sum(faults[place].share_lost for place in on_the_way))
    alerted = (
        part.loss.estimate / 2 for claim in claims for part in claim.all_parts if part.loss and part.loss.estimate
    )
    under = asked.under or float(f"{min([promise.loss * (1 if nics else SWITCH_SHARE), *alerted]):.2g}")
    needed, classes = EXPECTED_LOSSES / under, len(class_names(probing, fabric))
    most = [min(MOST_RATE / len(legs), NIC_SHARE * probing.nic_cap if leg.kind == "nic" else LEG_RATE) for leg in legs]
    seconds = asked.seconds or min(max(math.ceil(classes * needed / min(most)), LEAST_S), LONGEST_BY_DEFAULT_S)
    bundles = [str(wiring.place_of_link(link)) for link in links if wiring.cables[link] > 1]
    bundles += [str(place) for place, cables in _side_links(places, wiring).items() if cables > 1]
    bonded = [fabric.nic_host[nic] for nic in nics if may_be_bonded(fabric, nic)]
    doubts = [f"{WHICH_CABLE} {listed([*dict.fromkeys(each)])} it took" for each in (bundles, bonded) if each]
    return Verification(
        id=id_at(now) + secrets.token_hex(2),
        part=part,
        by=asked.by,
        note=asked.note,
        at=now,
        seconds=seconds,
        under=under,
        legs=tuple(
            leg.model_copy(update={"rate": min((1 if nics else LOOPBACKS_MORE) * needed / seconds, cap / classes)})
            for leg, cap in zip(legs, most, strict=True)
        ),
        avoided_switches=tuple(place.switch for place in elsewhere if not place.peer),
        avoided_links=tuple((place.switch, place.peer) for place in faults if place.peer),
        doubts=(
            *doubts,
            *{NOT_BY_LOOPBACKS[p.kind] for claim in claims for p in claim.all_parts if p.kind in NOT_BY_LOOPBACKS},
        ),
    )


def _places(part: str, wiring: Wiring) -> tuple[str, list[Place]]:
    if (host := wiring.host_number.get(part)) is not None:
        return part, [
            *dict.fromkeys(wiring.place_of_nic(nic) for nic in np.flatnonzero(wiring.host_of_nic == host).tolist())
        ]
    if len(places := wiring.named_and_probed(part)) > 1:
        raise BadQuestion(f"{part} is {len(places)} parts: verify one at a time, or their switch")
    return str(places[0]), places


def _links_and_nics(places: list[Place], wiring: Wiring) -> tuple[list[int], list[int]]:
    switch, peer = wiring.fabric.number[places[0].switch], places[0].peer
    if not peer:
        return np.flatnonzero((wiring.lower == switch) | (wiring.upper == switch)).tolist(), [
            *wiring.nics_under(switch)
        ]
    if (link := wiring.link(places[0].switch, peer)) is not None:
        return [link], []
    return [], [nic for place in places for nic in wiring.nics_at(place)]


def _side_links(places: list[Place], wiring: Wiring) -> dict[Place, int]:
    """The side links that the part is or has, each with its cables."""
    links = zip(wiring.side_places, wiring.sideways[1].tolist(), strict=True)
    return {link: cables for link, cables in links if places[0] in (link, *map(Place, map(str, link)))}


def _legs(wiring: Wiring, places: list[Place], links: list[int], nics: list[int], excused: float) -> list[Leg]:
    """The streams of a verification, and their controls. A link's control turns back at its upper end. A host's are
    other hosts of its rack."""
    fabric, legs, is_switch = wiring.fabric, dict[Leg, int](), not places[0].peer
    idle_ways = {family: without_traffic(fabric, family) for family in families_of(fabric)}

    def add(kind: str, switch: str, key: int | None = None, **fields: object) -> int:
        """Adds a leg. `key` is a NIC's address."""
        ways = np.s_[fabric.number[switch], ACROSS if kind == "across" else ...]
        lacks = {
            family: idle[ways].all() if key is None else ~has_family(fabric, np.array([key]), family)[0]
            for family, idle in idle_ways.items()
        }
        fields["idle"] = [f"IPv{family}" for family in lacks if lacks[family] and not all(lacks.values())]
        return legs.setdefault(Leg.model_validate({"kind": kind, "switch": switch, "rate": 0} | fields), len(legs))

    for place in map(wiring.place_of_link, links):
        add("link", place.peer or "", peer=place.switch, name=str(place), controls=[add("bounce", place.switch)])
    for place in _side_links(places, wiring):
        controls = [add("bounce", place.switch)]
        add("link", place.switch, peer=place.peer, name=str(place), controls=controls, crosses_twice=True)
    for nic in nics:
        place = wiring.place_of_nic(nic)
        others = [n for n in wiring.nics_under(fabric.number[place.switch]) if n not in nics][:SIBLINGS]
        controls = [add("nic", place.switch, peer=address_text(fabric, fabric.nic_address[other])) for other in others]
        if is_switch:
            controls = [add("bounce", wiring.place_of_link(link).switch) for link in links]
        add(
            "nic",
            place.switch,
            fabric.nic_address[nic],
            peer=address_text(fabric, fabric.nic_address[nic]),
            name=str(place),
            controls=controls,
            excused=excused if fabric.bond_mate[nic] == nic else 1.0,  # its other cable may have lost them all
        )
    if is_switch and fabric.number[places[0].switch] < fabric.first_tor:
        switch = places[0].switch
        add("across", switch, name=f"east-west through {switch}", controls=[add("bounce", switch)])
    return [*legs]
