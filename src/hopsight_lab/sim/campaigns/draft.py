"""A scenario in the making. It takes an event only where that leaves every fault in it possible to tell apart."""

from random import Random
from typing import Any

from hopsight_lab.checks.coverage import LOUD_RATE
from hopsight_lab.network.clos import topology_of
from hopsight_lab.record.layout import Layout, rack_of, tier_of
from hopsight_lab.scenario.fabric_file import FabricFile
from hopsight_lab.scenario.schema import Event, Machines, Record, Scenario, Shape, SwitchFault, parse_event
from hopsight_lab.sim.campaigns import draws, due

MACHINES = Machines(probers=2, analyzers=1)  # more analyzers share the same evidence, and only take longer to simulate
SAMPLE = 7
APART_S = 3  # events closer than this count as simultaneous


class Draft:
    def __init__(self, random: Random, duration: float, most_pods: int = 4, **shape: Any) -> None:
        """`shape` fixes some of the fabric's fields, which are otherwise drawn."""
        self.random, self.duration = random, duration
        self.shape = draws.draw_shape(random, most_pods).model_copy(update=shape)
        self.noise = draws.draw_noise(random)
        self.classes = random.choice([["default"], ["default", "storage"]])
        self.machines, self.sample = MACHINES, SAMPLE
        self.mistakes: list[dict[str, str]] = []
        self.clear_links = (
            2  # that a switch in trouble keeps to each tier: with one, it could not be told from its link
        )
        self._seed = random.randrange(2**31)
        self._events: list[Event] = []
        self._placed: list[Event] = []
        self._taken: set[str] = set()
        self.more: dict[str, Any] = {}  # other fields of the scenario
        self.set_fabric(self.shape)

    def set_fabric(self, fabric: Shape | FabricFile) -> None:
        """Sets the fabric, before any event is added. A wiring must be that of `shape`, changed, with the same
        names."""
        self.fabric, self.layout = fabric, Layout(fabric)
        self._sides = {switch: self.layout.sides(switch) for switch in self.layout.switches}
        self._groups = {side for sides in self._sides.values() for side in sides}
        self.hosts: dict[str, list[str]] = {tor: [] for tor in self.layout.tiers["tor"]}
        for host in topology_of(self.scenario("draft")).hosts:
            self.hosts.setdefault(rack_of(host), []).append(host)

    def scenario(self, name: str) -> Scenario:
        fields = {"name": name, "seed": self._seed, "duration": self.duration, "fabric": self.fabric, **self.more}
        fields |= {
            "cluster": self.machines,
            "classes": self.classes,
            "noise": self.noise,
            "record": Record(sample=self.sample),
        }
        events = sorted(self._events, key=lambda event: event.at)
        return Scenario.model_validate(fields | {"topology_mistakes": self.mistakes, "events": events})

    @property
    def faults(self) -> list[SwitchFault]:
        return [event for event in self._events if isinstance(event, SwitchFault)]

    def of_kind(self, kind: str) -> list[Any]:
        return [event for event in self._events if event.kind == kind]

    def pick(self, *tiers: str) -> str:
        return self.random.choice(self.layout.tiers[self.random.choice(tiers)])

    def span(self, shortest: float, longest: float) -> dict[str, float]:
        """The `at` and `for` of an event that begins and ends within the scenario."""
        lasts = min(self.duration, draws.moment(self.random, shortest, longest))
        return {"at": draws.moment(self.random, 0, self.duration - lasts), "for": lasts}

    def add(self, event: Event | dict[str, Any]) -> None:
        """Adds the event, whatever else is going on."""
        self._events.append(parse_event(event, "campaign") if isinstance(event, dict) else event)

    def place(self, fields: Event | dict[str, Any]) -> bool:
        """Takes an event that spoils a switch or a link, unless it would pile up with the others of that sort."""
        event = parse_event(fields, "campaign") if isinstance(fields, dict) else fields
        together = [event, *(other for other in self._placed if self._overlap(event, other))]
        if self._spoilt(event) & self._taken or sum(map(_is_loud, together)) > 1 or not self._is_sparse(together):
            return False
        if isinstance(event, SwitchFault) and self._is_screened(event):
            return False
        self.reserve(event)
        return True

    def reserve(self, fields: Event | dict[str, Any]) -> None:
        """Takes it, whatever else is going on, and keeps later events from piling up with it."""
        event = parse_event(fields, "campaign") if isinstance(fields, dict) else fields
        self._taken |= self._spoilt(event)
        self._placed.append(event)
        self._events.append(event)

    def _overlap(self, one: Event, other: Event) -> bool:
        return max(one.at, other.at) < min(one.ends_at(self.duration), other.ends_at(self.duration)) + APART_S

    def _ends(self, event: Event) -> frozenset[str]:
        return self.layout.place_of(event) | (self.layout.number.keys() & {getattr(event, "peer", "")})

    def _spoilt(self, event: Event) -> frozenset[str]:
        return frozenset() if event.kind == "link_down" else self._ends(event)

    def _is_sparse(self, events: list[Event]) -> bool:
        """Whether under half of any switch's neighbours in a tier are in trouble. More is for the campaign
        `neighbours`."""
        spoilt = frozenset[str]().union(*map(self._spoilt, events))
        if any(len(group & spoilt) > max(1, (len(group) - 1) // 2) for group in self._groups):
            return False
        shut = {self._ends(event) for event in events if event.kind == "link_down"}
        for event in events:
            for switch in (ends := self._ends(event)):
                hidden = (spoilt - ends).union(*(link for link in shut if switch in link))
                if any(len(side - hidden) < min(self.clear_links, len(side)) for side in self._sides[switch]):
                    return False
        return True

    def _is_screened(self, fault: SwitchFault) -> bool:
        """Whether what else goes on at its own switch takes it out of what is due."""
        ends = self._ends(fault)
        for other in self._events:
            if not (self._overlap(fault, other) and ends & self._ends(other)):
                continue
            if other.kind == "link_down" and (fault.chip is not None or ends == self._ends(other)):
                return True
            if other.kind == "host_off" and other.host and other.host == fault.peer:
                return True
            no_decap_at_tor = other.kind == "decap_limit" and other.per_second == 0 and "tor" in map(tier_of, ends)
            if no_decap_at_tor and due.may_need_loopback(fault, self.shape):
                return True
        return any(fault.peer in mistake.values() for mistake in self.mistakes)


def _is_loud(event: Event) -> bool:
    """Whether a fault spoils the probes of many other switches. Two at once could leave a third no clean path."""
    is_whole_switch = isinstance(event, SwitchFault) and event.peer is None and tier_of(event.switch) != "tor"
    return is_whole_switch and getattr(event, "rate", 0) >= LOUD_RATE
