"""What the localizers saw during a verification, which its own probes cannot show. No I/O."""

from itertools import compress
from typing import NamedTuple

import numpy as np

from hopsight.base.records import Part, Reason
from hopsight.base.repairs import Verification
from hopsight.ledger.alerts.state import AlertState
from hopsight.ledger.repairs.happening import Happening, seconds_within
from hopsight.ledger.repairs.stretch import REWIRED
from hopsight.repair.happenings import HEALTHY_ON_LINKS, OUT_OF_SIGHT, faulty_places
from hopsight.repair.parts import SHUT, Parts, shows_routing_round
from hopsight.repair.recorder import Seen
from hopsight.repair.wiring import Wiring
from hopsight.status.coverage import Picture
from hopsight.status.wording import listed
from hopsight.topology.addresses import families_of
from hopsight.topology.fabric import Fabric
from hopsight.topology.watchable import PEER_LINKS
from hopsight.wire.layout import LAYOUTS
from hopsight.wire.probe import IP_BYTES, MTU, TCP_BYTES

CLEAN_S = 5.0  # derived: an alert's own probes meet its fault about once a second
# As a rack changes probers it is `not_probed` for a moment, in which the localizers forget nothing of its links.
_BLINDING = REWIRED | np.uint64(sum(1 << reason for reason in OUT_OF_SIGHT if reason != Reason.not_probed))


class Doubts(NamedTuple):
    void: str | None  # why it can neither pass nor fail
    unproved: list[str]  # why it cannot pass
    is_alerted: bool  # the part, or a switch at its end
    sizes: tuple[tuple[str, int], ...] = ()  # each way that its probes went, with their size there in bytes
    unused: tuple[str, ...] = ()  # its links over which routing sends nothing
    alerted: frozenset[str] = frozenset()  # every part that an open alert names
    left_out: tuple[str, ...] = ()  # the ports and links of the part that got no probes, in words
    open_alerts: tuple[tuple[str, int], ...] = ()  # each that names the part: its switch, and its last `seq`
    of_cables: str = ""  # what the switches say of those of its bundles and bonds, if a pass rests on that


def matters(happening: Happening) -> bool:
    return happening.kind in (*SHUT, "decap_limited")


def doubts_about(
    asked: Verification, wiring: Wiring, seen: Seen, picture: Picture, alerts: AlertState, until: float
) -> Doubts:
    """What keeps a verification from passing. A link that is shut either drops a pinned probe or sends it round, and
    only the mirror copies can tell."""
    names, numbers = {asked.part, *(leg.name for leg in asked.legs)}, wiring.fabric.number
    ends = {end for leg in asked.legs if leg.kind == "link" for end in (leg.switch, leg.peer)}
    void, unproved = None, []
    for notice in seen.happenings.values():
        place = wiring.place(*notice.places[0][:2])
        if notice.kind in SHUT and (names | ends).intersection(map(str, wiring.ports_in(place))):
            state = "shut" if shows_routing_round(wiring, place, notice.kind) else "shut or dead"
            void = f"{place} is or was {state}. Bring it up, and ask again"
        elif notice.kind not in SHUT and place.switch in ends:
            void = f"{place} does not end IP-in-IP, so no probe can be pinned to its links"
    parts, legs = Parts(picture, wiring, alerts), [leg for leg in asked.legs if leg.kind == "link"]
    for host, tor in parts.moved.items():
        nics = np.flatnonzero(wiring.host_of_nic == wiring.host_number.get(host)).tolist()
        if asked.part == tor or any(str(wiring.place_of_nic(nic)) in names for nic in nics):
            void = f"{host} is seen under {tor}, which is not where the topology has it"
    is_dark = (seen.switches["reasons"] & _BLINDING != 0) | ~parts.is_in_sight
    links = {leg.name: link for leg in legs if (link := wiring.link(leg.switch, leg.peer)) is not None}
    passing = {name for name, link in links.items() if parts.passes_both_ways[link]}
    passing.update(str(place) for place in compress(wiring.side_places, parts.side_links_pass))
    if ends and seconds_within(seen.recorded, asked.at, until) < asked.seconds:
        unproved.append("hopsight was blind for a part of the time, so nothing shows that its links were up")
    elif dark := sorted(end for end in ends if end not in numbers or is_dark[numbers[end]]):
        unproved.append(f"{listed(dark)} was unobserved, so nothing shows that the probes did not go round the link")
    elif unseen := [leg.name for leg in legs if leg.name not in passing]:
        unproved.append(f"no marked probe was seen to cross {listed(unseen)} both ways")
    named = {switch: {*map(str, faulty_places(alerts.last[switch].claim, wiring))} for switch in alerts.open}
    if lossy := sorted(name for name in named if named[name] & names and picture.clean_s.get(name, 0) < CLEAN_S):
        unproved.append(f"the probes that follow the alert on {listed(lossy)} do not show that its loss has ended")
    near = (name for name in sorted(named) if named[name] & (names | ends))
    faults = (part for name in near for part in alerts.last[name].claim.all_parts)
    unproved += dict.fromkeys(filter(None, (_why_untested(fault, asked, wiring) for fault in faults)))
    held = {suspect.switch for suspect in picture.suspects if suspect.waiting_for == "maintenance"}
    if losing := sorted(held & (ends | {leg.switch for leg in asked.legs if leg.name})):
        unproved.append(f"{listed(losing)} is losing or corrupting other probes, and only maintenance bars its alert")
    uppers, left_out = _left_out(asked.part, wiring.fabric)
    if legs and all(leg.kind != "across" for leg in asked.legs):
        left_out += ("east-west traffic",)
    elif avoided := sorted({leg.switch for leg in legs if leg.switch != asked.part} & set().union(*named.values())):
        unproved.append(f"{listed(avoided)} has an alert, and east-west probes go round it")
    if unsound := [name for name in uppers if picture.own_reasons[numbers[name]] not in HEALTHY_ON_LINKS]:
        unproved.append(f"it cannot probe the servers' ports of {listed(unsound)}, which is not healthy either")
    is_alerted, is_carrying = any(places & (names | ends) for places in named.values()), parts.carrying()[parts.links]
    unused = tuple(name for name, link in links.items() if not is_carrying[link])
    alerted, own = frozenset().union(*named.values()), (name for name in sorted(named) if named[name] & names)
    open_alerts = tuple((name, alerts.last[name].last.seq) for name in own)
    return Doubts(void, unproved, is_alerted, _sizes(asked, wiring), unused, alerted, left_out, open_alerts)


def _left_out(part: str, fabric: Fabric) -> tuple[list[str], tuple[str, ...]]:
    """The switches above the racks on which that switch or host has servers' ports; and all that gets no leg."""
    nics = zip(fabric.upper_switches, fabric.upper_hosts, strict=True)
    uppers = sorted({switch for switch, host in nics if part in (switch, host)})
    words = [f"single servers' ports on {listed(uppers)}"] * bool(uppers)
    words += ["the ports of its servers that are not probed"] * (part in fabric.with_unprobed_hosts)
    if part in fabric.number and (fabric.left_out or any(text.startswith(PEER_LINKS) for text in fabric.untested)):
        words.append("any link of it to a switch that is at its own level, or is not probed")
    return uppers, tuple(words)


def _why_untested(fault: Part, asked: Verification, wiring: Wiring) -> str | None:
    """Why the verification does not test that fault; None if its probes are such as the fault took."""
    kinds = {leg.kind for leg in asked.legs}
    if fault.direction == "across" and "across" not in kinds:
        return "its open alert is for east-west traffic, which only a verification of the whole switch sends"
    is_at_host = fault.peer is not None and fault.peer not in wiring.fabric.number
    if fault.large_packets and "link" in kinds and not is_at_host and all(probe.host for probe in fault.evidence):
        return "its open alert is for full-size packets, and probes that are pinned to a link are smaller"
    return None


def _sizes(asked: Verification, wiring: Wiring) -> tuple[tuple[str, int], ...]:
    """The largest packet that a verification sends each way. A loopback sheds a header at each switch, and a host's
    reply is a reset."""
    fabric, sizes = wiring.fabric, []
    header = max(LAYOUTS[family].header_bytes for family in families_of(fabric))
    if legs := [leg for leg in asked.legs if leg.kind == "link" and leg.switch in fabric.number]:
        down = MTU - header * max(int(fabric.level[fabric.number[leg.switch]]) for leg in legs)
        ways = (f"towards {legs[0].switch}", f"from {legs[0].switch}")
        ways = ("away from the probers", "towards the probers") if legs[1:] else ways
        sizes += [(ways[0], down), (ways[1], down - header)]
    if any(leg.kind == "nic" for leg in asked.legs):
        sizes += [("to a server", MTU), ("from a server", IP_BYTES + TCP_BYTES)]
    return tuple(sizes)
