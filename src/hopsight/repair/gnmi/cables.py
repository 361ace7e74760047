"""The single cables of bundles and bonds, for drains and verifications. No probe shows which of those it took."""

import math
from collections.abc import Iterable, Iterator

from hopsight.base.records import Loss
from hopsight.base.repairs import Verification
from hopsight.repair.gnmi.report import ports_round
from hopsight.repair.gnmi.views import SOURCE, UNKNOWN, Port, PortView, Sample, Source, Views
from hopsight.repair.happenings import HEALTHY_ON_LINKS
from hopsight.repair.members import MOST_LEGS, Cables, Members, bundles_near, dead_ends_near
from hopsight.repair.verify_doubts import Doubts
from hopsight.repair.verify_plan import WHICH_CABLE
from hopsight.repair.wiring import Place, Wiring
from hopsight.status.coverage import Picture
from hopsight.status.wording import counted, listed, percent
from hopsight.topology.names import PORT_NAME, interface_of_nic, may_be_bonded

PATIENCE_S = 1.5  # derived: within the time that a drain allows for this
LATELY_S = 15.0  # chosen: a bond's leg must have received frames since so long ago; three of gnmic's samples
COUNTED_SHARE = 0.25  # derived: of a verification's time; samples 5 s apart leave that much of the shortest
NO_STATE = "No state has come for {}: see `hopsight status`"
NO_LACP = (
    "No LACP state has come from {}, so a member that is up may carry nothing. If it has none, turn `gnmi.lacp` off"
)


def _ports_of_nic(wiring: Wiring, nic: int) -> list[Port]:
    """A NIC's switch port, its port channel, or each of its ports."""
    tor = wiring.fabric.names[wiring.fabric.nic_switch[nic]]
    return [(tor, name) for name in interface_of_nic(wiring.fabric, nic).split(" or ")]


def _single(ports: Iterable[Port], views: Views) -> dict[Port, PortView]:
    """The cables at one end of a bundle or bond, with its members in place of each port channel. One whose members LACP
    does not list is unknown. If LACP has some of the cables, the others carry nothing."""
    found: dict[Port, PortView] = {}
    for switch, name in ports:
        view = views.of((switch, name))
        found |= {(switch, member): views.of((switch, member)) for member in view.members}
        found |= {} if view.members else {(switch, name): view if PORT_NAME.fullmatch(name) else UNKNOWN}
    if any(view.is_distributing is not None for view in found.values()):
        return {port: view._replace(is_distributing=bool(view.is_distributing)) for port, view in found.items()}
    return found


def _ends(wiring: Wiring, one: str, other: str) -> list[list[Port]]:
    return [[(near, port) for port in wiring.interfaces(near, far)] for near, far in ((one, other), (other, one))]


def members_near(source: Source, wiring: Wiring, drained: Iterable[Place]) -> Members:
    """The cables that are up in the bundles and bonds near a drain. A bundle's cable counts if both ends have as many
    up. Only its ToR tells of a bond's leg, so that must also be receiving frames."""
    fabric, places = wiring.fabric, [*drained]
    links = map(wiring.place_of_link, bundles_near(wiring, places))
    bundles = {link: _ends(wiring, link.switch, str(link.peer)) for link in links}
    ends = [fabric.number[end] for place in places for end in place if end in fabric.number]
    nics = (nic for tor in dict.fromkeys([*fabric.partner[ends].tolist(), *ends]) for nic in wiring.nics_under(tor))
    bonded = [nic for nic in nics if fabric.bond_mate[nic] != nic][:MOST_LEGS]
    legs = {wiring.place_of_nic(nic): _ports_of_nic(wiring, nic) for nic in bonded}
    found: dict[Place, Cables] = {}
    views = source.read(ports := {it for both in bundles.values() for end in both for it in end}, False, PATIENCE_S)
    if any(view.has_lacp is None for view in views.ports.values()):
        views = source.read(ports, True)
    for bundle, both in bundles.items():
        seen = [_single(end, views) for end in both]
        most = min(sum(view.carries or not view.link for view in end.values()) for end in seen)
        times = (sorted((view.as_of for view in end.values() if _is_in_use(view)), reverse=True) for end in seen)
        found[bundle] = Cables(max(1, most), [[*map(min, *times)]], SOURCE, _lacking(seen[0] | seen[1]))
    views = source.read({port for ports in legs.values() for port in ports}, True, PATIENCE_S)
    for leg, end in legs.items():
        own = _single(end, views).values()
        up = [view.as_of if _receives(view) else -math.inf for view in own if view.carries]
        found[leg] = Cables(sum(view.carries or not view.link for view in own), [up], SOURCE)
    return found | _cut_off(source, wiring, dead_ends_near(wiring, places))


def _cut_off(source: Source, wiring: Wiring, switches: list[str]) -> dict[Place, Cables]:
    """Those of the switches to which every neighbour has its ports down. No probe tells such a one from a switch that
    ignores probes, and carries the traffic of what the topology leaves out."""
    far_ends = {Place(switch): ports_round(Place(switch), wiring) for switch in switches}
    views = source.read({port for ports in far_ends.values() for port in ports}, False, PATIENCE_S)
    seen = {place: _single(ports, views).values() for place, ports in far_ends.items()}
    return {
        place: Cables(0, [[]], SOURCE, down_at=min(view.as_of for view in cables))
        for place, cables in seen.items()
        if cables and all(view.link in ("down", "shut") for view in cables)
    }


def _is_in_use(member: PortView) -> bool:
    """Whether a bundle's member is shown to carry traffic. One that LACP has left out is up all the same. So it takes
    the word of LACP; or frames that arrive, where the switches are not asked for that."""
    return member.carries and (_receives(member) if member.has_lacp is None else member.has_lacp)


def _lacking(members: dict[Port, PortView]) -> str:
    if unknown := [" ".join(port) for port, view in members.items() if not view.link]:
        return NO_STATE.format(listed(unknown))
    return next((NO_LACP.format(switch) for (switch, _), view in members.items() if view.has_lacp is False), "")


def _receives(view: PortView) -> bool:
    recent = [sample for sample in view.samples.get("received", ()) if sample[0] > view.as_of - LATELY_S]
    return bool(view._replace(samples={"received": recent}).rate("received"))


class CableWatch:
    """Follows the cables of one verification's bundles and bonds while it runs."""

    def __init__(self, asked: Verification, wiring: Wiring, began_at: float) -> None:
        self._asked, self._began_at, self._views = asked, began_at, Views()
        self._first: dict[tuple[Port, str], Sample] = {}  # each counter's first sample since it began
        self._last: dict[tuple[Port, str], int] = {}
        self._cleared: set[Port] = set()  # a counter of theirs has fallen, and may have taken errors with it
        self._ends = [*self._ends_of(wiring)]
        sideways = (leg for leg in asked.legs if leg.crosses_twice)
        self.has_side_bundle = any(wiring.interfaces(leg.switch, leg.peer)[1:] for leg in sideways)

    def _ends_of(self, wiring: Wiring) -> Iterator[list[Port]]:
        for leg in (leg for leg in self._asked.legs if leg.name):
            if leg.kind == "link" and (both := _ends(wiring, leg.switch, leg.peer))[0][1:]:
                yield from both
            port = Place(leg.switch, leg.name.removeprefix(f"{leg.switch}:"))
            for nic in wiring.nics_at(port) if leg.kind == "nic" else ():
                yield from [_ports_of_nic(wiring, nic)] * may_be_bonded(wiring.fabric, nic)

    def look(self, source: Source) -> None:
        self._views = source.read({port for end in self._ends for port in end}, counted=True)
        for port, view in self._views.ports.items():
            for counter, samples in view.samples.items():
                if since := [sample for sample in samples if sample[0] >= self._began_at]:
                    self._first.setdefault((port, counter), since[0])
                    self._cleared.update([port] * (since[-1][1] < self._last.get((port, counter), 0)))
                    self._last[port, counter] = since[-1][1]

    def verdict(self) -> tuple[bool, str]:
        """Whether every cable is sound by its switches, and a sentence that says so or why not."""
        if not (cables := {port: view for end in self._ends for port, view in _single(end, self._views).items()}):
            return False, "the topology no longer has its cables"
        why_not: dict[str, list[str]] = {}
        for port, view in cables.items():
            why_not.setdefault(self._against(port, view), []).append(" ".join(port))
        if reasons := [f"{listed(names)} {why}" for why, names in why_not.items() if why]:
            return False, f"by {SOURCE} {', and '.join(reasons)}"
        return True, (
            f"That is of the cables that its probes took. By {SOURCE}, {counted(len(cables), 'port')} of its bundles "
            f"or bonds stayed up, and each received frames of which under {percent(self._asked.under)} had FCS errors."
        )

    def _against(self, port: Port, view: PortView) -> str:
        if not view.link or view.as_of < self._began_at + self._asked.seconds:
            return "is not known to be up"
        if not view.carries:
            return "is left out by LACP" if view.link == "up" else f"is {view.link}"
        if view.since > self._began_at:
            return "is not known to have stayed up"
        if port in self._cleared:
            return "had its counters cleared"
        if lacking := [counter for counter in ("received", "fcs_errors") if counter not in view.samples]:
            return f"sent nothing fresh for `gnmi.counters.{lacking[0]}`"
        received, errors = (self._growth(port, view, counter) for counter in ("received", "fcs_errors"))
        if received is None or errors is None:
            return "was not counted for long enough"
        if received and Loss.measured(errors, received + errors).high < self._asked.under:
            return ""
        return f"counted {errors:,} FCS errors" if errors else "received too few frames to show that it is sound"

    def _growth(self, port: Port, view: PortView, counter: str) -> int | None:
        first, samples = self._first.get((port, counter)), view.samples.get(counter)
        if not (first and samples and samples[-1][0] - first[0] >= COUNTED_SHARE * self._asked.seconds):
            return None
        return samples[-1][1] - first[1]


def judged_with(
    watch: CableWatch, asked: Verification, doubts: Doubts, picture: Picture
) -> tuple[Verification, Doubts]:
    """The verification and its doubts, with the switches' word in place of the doubt about its cables. They count no
    loss inside themselves, and may be wrong. So the probes that spread over all members must show that the part's
    switches are healthy. Those over a link within one level all take one member, so they show nothing of the others."""
    if not (own := [doubt for doubt in asked.doubts if doubt.startswith(WHICH_CABLE)]):
        return asked, doubts
    (is_sound, said), number = watch.verdict(), picture.fabric.number
    ends = sorted({end for leg in asked.legs if leg.name for end in (leg.switch, leg.peer) if end in number})
    if not is_sound:
        return asked, doubts._replace(unproved=[said, *doubts.unproved])
    if watch.has_side_bundle:
        return asked, doubts
    if unsound := [end for end in ends if picture.own_reasons[number[end]] not in HEALTHY_ON_LINKS]:
        return asked, doubts._replace(unproved=[f"{listed(unsound)} is not healthy either", *doubts.unproved])
    others = tuple(doubt for doubt in asked.doubts if doubt not in own)
    return asked.model_copy(update={"doubts": others}), doubts._replace(of_cables=said)
