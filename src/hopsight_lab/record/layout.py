"""A scenario's switches by name, and which are next to which."""

from collections.abc import Iterable

from hopsight_lab.scenario.conditions import PfcStorm
from hopsight_lab.scenario.fabric_file import FabricFile
from hopsight_lab.scenario.schema import Event, Shape


def tier_of(switch: str) -> str:
    """A switch's tier in a generated Clos, like `rack_of`. A Layout answers for any fabric."""
    return Shape.tier_of(switch)


def rack_of(host: str) -> str:
    return Shape.racks_of(host)[0]


class Layout:
    def __init__(self, shape: Shape | FabricFile) -> None:
        self._shape, self.tier_of, self.racks_of = shape, shape.tier_of, shape.racks_of
        self.switches = shape.switches()
        self.number = {name: number for number, name in enumerate(self.switches)}
        self.tiers: dict[str, list[str]] = {}
        for name in self.switches:
            self.tiers.setdefault(self.tier_of(name), []).append(name)
        self.fabrics = shape.fabrics if isinstance(shape, FabricFile) else []
        self._levels = shape.levels if isinstance(shape, FabricFile) else {}
        self.unmirrored = frozenset(name for glob in shape.unmirrored for name in shape.matching(glob))
        self.never_healthy = frozenset(shape.never_healthy if isinstance(shape, FabricFile) else ())
        self.only_switch_of = shape.only_switch_of if isinstance(shape, FabricFile) else {}
        self._empty_racks = shape.empty_racks if isinstance(shape, FabricFile) else set()
        self._partners = shape.partners if isinstance(shape, FabricFile) else {}
        self.smallest_rack_nics = shape.smallest_rack_nics
        self._below: dict[str, frozenset[str]] = {}
        self._at_or_below: dict[frozenset[str], frozenset[str]] = {}  # the spines of a plane share one answer

    def neighbours(self, switch: str) -> list[str]:
        """A switch's neighbours in the levels above and below it."""
        return [near for near in self._shape.linked(switch) if not self.are_side_by_side(switch, near)]

    def partners_of(self, tor: str) -> list[str]:
        """The ToRs with which it shares bonded servers."""
        return [*self._partners.get(tor, ())]

    def are_side_by_side(self, switch: str, other: str | None) -> bool:
        """Whether the link between the two is within one level."""
        return other in self._levels and self._levels[other] == self._levels[switch]

    def around(self, switches: Iterable[str]) -> frozenset[str]:
        """These switches and their neighbours."""
        return frozenset(near for switch in switches for near in (switch, *self.neighbours(switch)))

    def sides(self, switch: str) -> list[frozenset[str]]:
        """A switch's neighbours, tier by tier."""
        near = self.neighbours(switch)
        return [
            frozenset(n for n in near if self.tier_of(n) == tier) for tier in dict.fromkeys(map(self.tier_of, near))
        ]

    def below(self, switch: str) -> frozenset[str]:
        """The switches that lie between it and any host."""
        if switch not in self._below:
            lower = frozenset(near for near in self.neighbours(switch) if self.number[near] > self.number[switch])
            if lower not in self._at_or_below:
                self._at_or_below[lower] = lower.union(*set(map(self.below, lower)))
            self._below[switch] = self._at_or_below[lower]
        return self._below[switch]

    def held_by(self, storm: PfcStorm) -> frozenset[str]:
        """The switches whose probes a storm can hold. One at a server stays in its pod for two hops."""
        if not self.is_on_host_port(storm) or storm.hops > 2:
            return frozenset(self.switches)
        held = frozenset([storm.switch, *self.partners_of(storm.switch)])
        for _ in range(storm.hops):
            held = self.around(held)
        return held

    def is_hostless(self, switch: str) -> bool:
        """Whether it is one of `switches`, and every rack at or below it is empty."""
        if not self._empty_racks or switch not in self.number:
            return False
        return {near for near in (switch, *self.below(switch)) if self.tier_of(near) == "tor"} <= self._empty_racks

    def is_on_host_port(self, event: Event) -> bool:
        return self.tier_of(getattr(event, "peer", None) or "") == "host"

    def place_of(self, event: Event) -> frozenset[str]:
        """The switches at which an event happens; for one that happens to hosts, their ToRs."""
        if host := getattr(event, "host", None):
            return frozenset(self.racks_of(host))
        if rack := getattr(event, "rack", None):
            tors = [name for name in self._shape.matching(rack) if self.tier_of(name) == "tor"]
            return frozenset(tors).union(*(self._partners.get(tor, ()) for tor in tors))
        return frozenset(self._shape.matching(event.switch) if hasattr(event, "switch") else ())
