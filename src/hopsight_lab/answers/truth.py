"""What is really so in a drawn scenario. It reads only the topology file and the events, and shares no graph code with
the system. A part is a set of names: one for a switch, and two for a link or a host's port."""

import fnmatch
from collections import Counter
from collections.abc import Collection, Iterator
from itertools import combinations
from typing import Any

from hopsight_lab.answers.draw import Draw
from hopsight_lab.network.clos import topology_of

Part = frozenset[str]
DUE_S = 10.0  # the promise: so long may loss, or a dead port, go unnoticed
STALE_S = 3.0  # the oldest analysis that is shown
LEAST_SHARE = 0.5
TOPS = "core", "border", "spine"


def part(*names: str | None) -> Part:
    return frozenset(filter(None, names))


class Truth:
    def __init__(self, drawn: Draw) -> None:
        topology, self._drawn = topology_of(drawn.scenario), drawn
        ports = {switch.name: Counter(switch.ports) for switch in topology.switches}
        self.switches_of = {host: [name for name in ports if host in ports[name]] for host in topology.hosts}
        self.racks = sorted({name for names in self.switches_of.values() for name in names})
        self._cables = {name: {peer: n for peer, n in ports[name].items() if peer in ports} for name in ports}
        for rack in self.racks:  # the lab routes nothing over a link between two ToRs
            self._cables[rack] = {peer: n for peer, n in self._cables[rack].items() if peer not in self.racks}
        self._depth = self._distances([top for name in ports for top in self._tops_over(name)])
        lowest = (name for name in ports if all(self._depth[peer] < self._depth[name] for peer in self._cables[name]))
        self._unlisted = sorted({*lowest} - {*self.racks})  # they serve what the topology leaves out
        self.racks = self.racks or self._unlisted

    def _tops_over(self, switch: str) -> list[str]:
        """The top switches of its fabric, by their names. A bare rail is its own."""
        joined = self._distances([switch])
        return next(filter(None, ([name for name in joined if word in name] for word in TOPS)), [switch])

    def linked(self, switch: str) -> list[str]:
        return sorted(self._cables[switch])

    def moments(self, since: float, until: float) -> list[float]:
        """One in each stretch of that time in which no event begins or ends."""
        ends = (at for _, *span in self._events() for at in span)
        return [since, *(at for at in ends if since < at <= until)]

    def against_drain(self, asked: Collection[Part], reserved: Collection[Part], at: float) -> str | None:
        """Why it is unsafe."""
        out = self._down(at, at)
        sound = {*out, *asked, *reserved, *self._lossy(at - DUE_S, at)}
        whole, before, after, left = map(self._paths, (set(), out, {*out, *asked}, sound))
        for name in (name for name in self._unlisted if part(name) in {*asked} - out):
            return f"it cuts off whatever is behind {name}"
        racks = [rack for rack in sorted({*self.racks, *self._unlisted}) if part(rack) not in {*out, *asked}]
        if why := self._against_crossings(racks, asked, out, sound):
            return why
        for rack in (rack for rack in racks if after[rack] != before[rack]):
            if left[rack].total() < LEAST_SHARE * whole[rack].total():
                return f"{rack} keeps {left[rack].total()} paths of {whole[rack].total()}"
            for other in (other for other in racks if left[other] and before[other] & before[rack]):
                if not left[other] & left[rack]:
                    return f"it parts {rack} from {other}"
        for host, switches in self.switches_of.items():
            had, has, keeps = (
                sum(bool(paths[name]) and gone.isdisjoint([part(name), part(name, host)]) for name in switches)
                for paths, gone in ((before, out), (after, {*out, *asked}), (left, sound))
            )
            if has < had and keeps < LEAST_SHARE * len(switches):
                return f"{host} keeps {keeps} ports of {len(switches)}"
        return None

    def _against_crossings(
        self, racks: list[str], asked: Collection[Part], out: set[Part], lost: set[Part]
    ) -> str | None:
        """Why a drain leaves too little of the links within one level. `lost` is all that is no sound path then."""
        links = [(a, b) for a in self._cables for b in self._cables[a] if a < b and self._depth[a] == self._depth[b]]
        taken, lacking = ([it for it in links if {part(*it), *map(part, it)} & {*gone}] for gone in (asked, lost))
        down = [link for link in links if {part(*link), *map(part, link)} & out]
        if {*taken} - {*down} and len(links) - len(lacking) < LEAST_SHARE * len(links):
            return f"the buildings keep {len(links) - len(lacking)} links of {len(links)}"
        for ends in combinations(racks, 2) if links else ():
            ways = [way for way in self._shortest_ways(*ends) if out.isdisjoint(way)]
            inner = [way - {*map(part, ends)} for way in ways]
            if any(way & {*asked} for way in inner) and all(way & lost for way in inner):
                return f"it takes the last sound way between {ends}"
        return None

    def against_clear(self, terms: list[str], at: float) -> str | None:
        hosts = [host for host, own in self.switches_of.items() for term in terms if fnmatch.filter([host, *own], term)]
        ports = {part(host, switch) for host in hosts for switch in self.switches_of[host]}
        racks = sorted({switch for host in hosts for switch in self.switches_of[host]})
        dead, lossy = self._down(at - DUE_S, at), self._dropping(at - DUE_S, at)
        if unprobed := self._unprobed(at - STALE_S, at).intersection(["*", *hosts, *racks]):
            return f"{min(unprobed)} is not probed"
        for broken in (dead | lossy) & {*ports, *map(part, racks)}:
            return f"{sorted(broken)} is dead or lossy"
        for ends in (pair for pair in combinations(racks, 2) if pair[0] in self._distances([pair[1]])):
            ways = self._shortest_ways(*ends)
            in_use = (way for way in ways if self._avoided(at, at).isdisjoint(way))
            if all(dead & way for way in ways) or any(lossy & way for way in in_use):
                return f"the ways between {ends} are gone or lossy"
        return None

    def against_mitigated(self, switch: str, at: float) -> str | None:
        """A fault at that switch has been open to traffic for longer than an analysis may be old."""
        down = set[Part]().union(*(self._avoided(moment, moment) for moment in self.moments(at - STALE_S, at)))

        def forwards(name: str) -> bool:
            links = [peer for peer in self._cables.get(name, ()) if down.isdisjoint([part(name, peer), part(peer)])]
            return name in self.switches_of or (
                part(name) not in down and len(links) + (name in {*self.racks, *self._unlisted}) > 1
            )

        for fault in self._dropping(at - STALE_S, at) - down:
            if switch in fault and all(map(forwards, fault)):
                return f"traffic can cross {sorted(fault)}"
        return None

    def against_pass(self, asked: Part, since: float, until: float, most_bytes: int) -> str | None:
        """Why a link or a port should not have passed, if so. The answer says that packets of more than `most_bytes`
        were not tested."""
        own = {asked, *map(part, asked)}
        if any(own & self._down(moment, moment + 1) for moment in self.moments(since, until - 1)):
            return "it was down"
        if own & self._lossy(since, until, most_bytes):
            return "it loses packets"
        if asked.isdisjoint(self.switches_of) and own & self._struck(since, until, "mirror_off"):
            return "an end was not seen"
        return None

    def _events(self) -> Iterator[tuple[Any, float, float]]:
        scenario = self._drawn.scenario
        return ((event, event.at, event.ends_at(scenario.duration)) for event in scenario.events)

    def _struck(self, since: float, until: float, *kinds: str, most_bytes: int = 0) -> set[Part]:
        """The parts that an event of those kinds was on throughout."""
        found = set[Part]()
        for event, start, end in self._events():
            if event.kind not in kinds or since < start or end <= until or getattr(event, "min_bytes", 0) > most_bytes:
                continue
            if event.kind != "host_off":
                found.add(part(event.switch, getattr(event, "peer", None)))
                continue
            for host, switches in self.switches_of.items():
                found |= {part(host, switch) for switch in switches if event.host == host or event.rack == switch}
        return found

    def _down(self, since: float, until: float) -> set[Part]:
        return self._struck(since, until, "link_down", "switch_off", "switch_down", "host_off")

    def _avoided(self, since: float, until: float) -> set[Part]:
        """The parts that routing goes round. A dead switch keeps its links up, and so its routes."""
        return self._struck(since, until, "link_down", "switch_off", "host_off")

    def _dropping(self, since: float, until: float) -> set[Part]:
        return self._struck(since, until, "loss", "switch_down")

    def _lossy(self, since: float, until: float, most_bytes: int = 0) -> set[Part]:
        return self._struck(since, until, "loss", most_bytes=most_bytes)

    def _unprobed(self, since: float, until: float) -> set[str]:
        """The racks and hosts that rules excluded throughout, and * for a pause."""
        found = set[str]()
        for change in sorted(self._drawn.changes, key=lambda change: change.at):
            names = {place.name for place in change.places} or {"*"}
            if change.action in ("exclude", "pause") and change.at <= since:
                found |= names
            elif change.action in ("lift", "resume") and change.at <= until:
                found -= names
        return found

    def _distances(self, starts: list[str]) -> dict[str, int]:
        """Each switch's distance from the nearest start, in order of distance."""
        distances, queue = dict.fromkeys(starts, 0), [*starts]
        for name in queue:
            for peer in sorted(self._cables[name].keys() - distances.keys()):
                distances[peer] = distances[name] + 1
                queue.append(peer)
        return distances

    def _paths(self, without: set[Part]) -> dict[str, Counter[str]]:
        """For each switch, how many paths lead to each top."""
        paths: dict[str, Counter[str]] = {}
        for name, depth in self._depth.items():
            paths[name] = Counter([name] * (depth == 0))
            for peer, cables in self._cables[name].items():
                if self._depth[peer] < depth and without.isdisjoint([part(peer), part(name, peer)]):
                    paths[name].update({top: cables * count for top, count in paths[peer].items()})
        return paths

    def _shortest_ways(self, start: str, goal: str) -> list[set[Part]]:
        distances, ways = self._distances([goal]), [(start, {part(start)})]
        for distance in reversed(range(distances[start])):
            ways = [
                (peer, way | {part(peer), part(name, peer)})
                for name, way in ways
                for peer in self._cables[name]
                if distances[peer] == distance
            ]
        return [way for _, way in ways]
