"""A campaign for gNMI: faults, routine work, failing nodes and a feed in trouble, with each statement held against the
truth. The truth is read from the topology file and the events alone."""

import re
from collections import Counter
from collections.abc import Iterator
from pathlib import Path
from random import Random
from typing import Any, NamedTuple

from hopsight.repair.gnmi.power import maybe_off
from hopsight.repair.gnmi.views import SOURCE
from hopsight.status.coverage import Picture
from hopsight_lab.answers.draw import NOISE
from hopsight_lab.answers.gnmi_desk import GnmiDesk, Page
from hopsight_lab.gnmi.troubles import LIES, Trouble
from hopsight_lab.network.clos import topology_of
from hopsight_lab.network.port_model import Event
from hopsight_lab.scenario.schema import Scenario
from hopsight_lab.sim.simulation import ZERO

DURATION_S = 36
WAIT_S, START_S = 3.5, 10.0  # promised: a page waits so long for the feed; and so long after its api node's start
COUNTED_S = 20.0  # a rate may rest on samples that are so old
CLOS = {"pods": 1, "tors_per_pod": 3, "leaves_per_pod": 2, "spines_per_plane": 1, "borders": 2, "hosts_per_tor": 6}
BUNDLED = CLOS | {"parallel_links": 2}
STOPS = "switch_off", "switch_off", "switch_down", "switch_down", "shut", "cut"


class Statement(NamedTuple):
    seed: int
    at: float
    what: str  # such as `held`, `dead`, `member`, `drain safe` or `verify passed`
    about: str
    text: str
    why_false: str | None


class Night:
    def __init__(self, seed: int, bonded: Path) -> None:
        """`bonded` is a topology file whose servers are bonded to pairs of ToRs."""
        self._seed, self._chance = seed, Random(f"gnmi {seed}")
        fabric = (BUNDLED | {"levels": 2}, {"file": bonded}, CLOS | {"levels": 2}, BUNDLED)[seed % 4]
        fields = {"seed": seed, "duration": DURATION_S, "fabric": fabric, "noise": NOISE, "record": {"sample": 1009}}
        fields["cluster"] = {"analyzers": 2}
        topology = topology_of(plain := Scenario.model_validate(fields))
        self._ports, self._hosts = {switch.name: switch.ports for switch in topology.switches}, topology.hosts
        self._tors = [name for name, peers in self._ports.items() if self._hosts.keys() & peers]
        self.events: list[Event] = []  # the lab's
        self.of_cables: list[Event] = []  # those that only the ports show, since a hash goes round them
        self.troubles: list[Event] = []
        self._draw_faults()
        self._draw_the_rest(plain.cluster.names())
        self._desk = GnmiDesk(Scenario.model_validate(fields | {"events": self.events}))
        self._drains: list[tuple[float, str]] = []
        self._said: dict[tuple, Statement] = {}

    def statements(self) -> list[Statement]:
        self._desk.run(self._watch)
        return [*self._said.values()]

    def _uplinks(self, tor: str) -> list[str]:
        return [peer for peer in dict.fromkeys(self._ports[tor]) if peer in self._ports]

    def _add(self, to: list[Event], latest: float, longest: float, **fields: Any) -> Event:
        to.append({"at": self._chance.uniform(0, latest), "for": self._chance.uniform(longest / 3, longest), **fields})
        return to[-1]

    def _draw_faults(self) -> None:
        """Draws the night's faults. The first ToR stops, and the last is the one that is repaired. On half of the
        nights the first stops only at the end, since few drains are safe beside it."""
        chance, stopped, tor = self._chance, self._tors[0], self._tors[-1]
        self._stop = self._add([], 20, 24, kind=chance.choice(STOPS), switch=stopped)
        self._stop["at"] = chance.uniform(28, 31) if self._seed // 4 % 2 else self._stop["at"]
        links = [self._stop | {"kind": "link_down", "switch": up, "peer": stopped} for up in self._uplinks(stopped)]
        self.events += links if self._stop["kind"] in ("shut", "cut") else [self._stop]
        upper = chance.choice(self._uplinks(tor))
        self._link, members = (upper, tor), self._ports[upper].count(tor)
        cable = {"switch": upper, "peer": tor, "member": chance.randrange(members) if members > 1 else None}
        if chance.random() < 0.5:
            self._add(self.events, 3, chance.choice([4, 4, 90]), kind="loss", rate=0.02, **cable)
        if members > 1 and chance.random() < 0.35:
            self._add(self.of_cables, 25, 30, kind="cable_cut", **cable | {"switch": chance.choice(self._uplinks(tor))})
        self._host = chance.choice([peer for peer in self._ports[tor] if peer in self._hosts])
        self._pair = [name for name in self._tors if self._host in self._ports[name]]
        if self._pair[1:] and chance.random() < 0.35:
            self._add(self.of_cables, 25, 30, kind="cable_cut", switch=self._pair[0], peer=self._host)

    def _draw_the_rest(self, machines: list[str]) -> None:
        """Draws the other events and the feed's troubles. Only one switch lies, since two that agree are believed."""
        chance, stopped = self._chance, self._stop["switch"]
        routine: list[Event] = [
            {"kind": "host_stall", "rack": chance.choice(self._tors), "delay_ms": [200, 3000]},
            {"kind": "maintenance", "switch": chance.choice([*self._ports])},
            {"kind": "congestion", "switch": self._link[0], "rate": 1e-4, "share": 0.5},
            {"kind": "host_off", "host": chance.choice([peer for peer in self._ports[stopped] if peer in self._hosts])},
        ]
        for event in chance.sample(routine, chance.randint(0, 2)):
            self._add(self.events, 25, 12, **event)
        if chance.random() < 0.5:
            process = chance.choice([name for name in machines if not name.startswith("api")])
            self._add(self.events, 25, 6, kind=chance.choice(["kill", "pause", "cut"]), process=process)
        self._restart_at = chance.randrange(4 * DURATION_S)  # of the api node; mostly never
        near = [stopped, *self._link, self._pair[0], *self._uplinks(stopped)]
        for kind in chance.sample([chance.choice(["lag", "stop", "clock"]), "lie"], chance.randint(0, 2)):
            kind, switch = (chance.choice(LIES), near) if kind == "lie" else (kind, [*near, "*", "*", "*"])
            seconds = chance.choice([1, 4, 20]) * chance.choice([1, -1] if kind == "clock" else [1])
            self._add(
                self.troubles, 15, chance.choice([12, 45]), kind=kind, switch=chance.choice(switch), seconds=seconds
            )

    def _watch(self, at: float, picture: Picture) -> None:
        desk, events = self._desk, _during([*self.events, *self.of_cables], at, at)
        if self._stop["kind"] == "cut":
            events = [it | {"kind": "cable_cut"} if it["kind"] == "link_down" else it for it in events]
        troubles = [
            Trouble(**{name: it[name] for name in Trouble.model_fields}) for it in _during(self.troubles, at, at)
        ]
        desk.feed.run_until(ZERO + at, events, troubles)
        if at == self._restart_at:
            desk.restart_api_node()
        desk.look(at, picture)
        if at % 0.25:
            return
        for page in desk.pages(with_readings=at % 2 == 0):
            for what, text, why in self._of_page(page, at):
                self._note(at, what, page.alert.fired.switch, text, why)
        if at in (12, 18, 24):
            self._drains.append((at, self._pair[-1] if self._pair[1:] else ":".join(self._link)))
        self._drains = [each for each in self._drains if not self._is_answered(*each, at)]
        for part in (":".join(self._link), f"{self._pair[0]}:{self._host}") if at == 21 else ():
            desk.verify(part)
        for result in desk.results():
            why = self._against_pass(result.part, result.at - ZERO + 1.5, result.at - ZERO + result.seconds)
            what = f"verify {result.verdict}" + " by gNMI" * (SOURCE in result.answer)
            self._note(at, what, result.part, result.answer, why if result.verdict == "passed" else None)

    def _note(self, at: float, what: str, about: str, text: str, why: str | None) -> None:
        key = what, about, bool(why), at * what.startswith("drain")
        self._said.setdefault(key, Statement(self._seed, at, what, about, text, why))

    def _of_page(self, page: Page, at: float) -> Iterator[tuple[str, str, str | None]]:
        """Checks what a page says against the truth. A switch that is cut off and whose own feed has stopped cannot be
        told from one that is off."""
        fired_at, stop = page.alert.raised.at - ZERO, self._stop
        truth = stop["kind"] if maybe_off(page.alert.claim) == [stop["switch"]] and stop["at"] <= fired_at else "sound"
        has_waited = at > fired_at + WAIT_S and not fired_at < self._restart_at <= at < self._restart_at + START_S
        if page.is_held and has_waited:
            is_mute = any((it["kind"], it["switch"]) == ("stop", stop["switch"]) for it in _ever(self.troubles, 0, at))
            is_right = truth in ("switch_off", "shut") or (truth == "cut" and is_mute)
            yield "held", "", None if is_right else f"it is {truth}"
        elif maybe_off(page.alert.claim) and not page.is_held:
            is_due_a_hold = truth in ("switch_off", "shut") and not self.troubles and self._restart_at > at
            yield f"paged, {truth}", "", "it was off, and the feed was sound" if is_due_a_hold else None
        if page.claim.either and page.claim.either != page.alert.claim.either:
            kinds = [cause.kind for cause in page.claim.either.causes]
            said = "down" if "fault" not in kinds else "dead" if kinds == ["fault"] else "not off"
            is_right = (truth == "switch_down") == (said != "down") and truth != "sound"
            is_right &= kinds != ["link"] or truth == "cut"
            yield said, page.claim.either.causes[-1].text, None if is_right else f"it is {truth}"
        for reading in page.readings:
            if named := re.search(r"the errors are on (\S+) port (\d+)$", reading):
                yield "member", reading, self._against_member(named[1], int(named[2]), at)

    def _against_member(self, switch: str, port: int, at: float) -> str | None:
        """Why that bundle's member should not have been named, if it should not. A switch that was frozen tells of its
        errors only afterwards."""
        frozen = (
            it for it in _ever(self.troubles, at - COUNTED_S, at) if (it["kind"], it["switch"]) == ("frozen", switch)
        )
        since, peer = min([at - COUNTED_S, *(it["at"] for it in frozen)]), self._ports[switch][port]
        cable = switch, peer, self._ports[switch][:port].count(peer)
        lossy = (it for it in _ever(self.events, since, at) if it["kind"] == "loss")
        return None if any((it["switch"], it["peer"], it["member"]) == cable for it in lossy) else "that cable is sound"

    def _is_answered(self, asked_at: float, part: str, at: float) -> bool:
        if found := self._desk.drain([part], asked_at):
            why = self._against_drain(part, _during(self.of_cables, asked_at, at)) if found.verdict == "safe" else None
            what = f"drain {found.verdict}" + " by gNMI" * (SOURCE in found.answer)
            self._note(asked_at, what, part, found.answer, why)
        return bool(found)

    def _against_drain(self, part: str, cut: list[Event]) -> str | None:
        if ":" not in part:
            return "a server's other leg is cut" if any(it["peer"] in self._hosts for it in cut) else None
        upper, tor = self._link
        cables = Counter(peer for peer in self._ports[tor] if peer in self._ports)
        left = cables.total() - cables[upper] - sum(it["switch"] != upper for it in cut)
        return f"it keeps {left} of {cables.total()} uplinks" if 2 * left < cables.total() else None

    def _against_pass(self, part: str, since: float, until: float) -> str | None:
        def are_on_it(events: list[Event]) -> bool:
            return any({it.get("switch"), it.get("peer")} == {*part.split(":")} for it in events)

        if are_on_it(_ever(self.of_cables, since, until)):
            return "a cable of it was cut"
        return "a cable of it loses" if are_on_it(_during(self.events, since, until)) else None


def _during(events: list[Event], since: float, until: float) -> list[Event]:
    """The events that are under way throughout."""
    return [event for event in events if event["at"] <= since and until < event["at"] + event["for"]]


def _ever(events: list[Event], since: float, until: float) -> list[Event]:
    return _during(events, until, since)


def statements_of(seed: int, bonded: Path) -> list[Statement]:
    return Night(seed, bonded).statements()
