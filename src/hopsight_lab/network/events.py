"""Events beginning and ending: each becomes a row of the event table, and marks the nodes and links it touches."""

from collections import Counter, defaultdict
from dataclasses import dataclass
from typing import NamedTuple

import numpy as np

from hopsight.base.inputs import BadInput
from hopsight.topology.fabric import Fabric
from hopsight_lab.network.dataplane import tables as t
from hopsight_lab.network.event_rows import TRAITS, row_of
from hopsight_lab.network.targets import Targets, distinct
from hopsight_lab.network.wiring import link_rows, zeros
from hopsight_lab.scenario.conditions import PlannedWork
from hopsight_lab.scenario.schema import Garbage, LabEvent, Scenario

SHUTTING = ("host_off", "link_down", "switch_off")  # of two on one link, the later in this list is named as the cause
HOLDING = ("congestion", "pfc_storm")  # these are at ports' queues


class _Place(NamedTuple):
    """What an event touches, whatever else is under way."""

    seed: int
    nodes: np.ndarray
    links: np.ndarray
    node_of_link: np.ndarray  # for each congested link, its switch's position in `nodes`
    traits: list[tuple[int, np.ndarray]]  # each with the switches that it gives it to


@dataclass
class _Footprint:
    kind: str
    place: _Place
    slots: np.ndarray  # for each of the nodes; empty for an event that only shuts links
    link_bits: np.ndarray  # for each of the links, the bit of its switch's slot; empty unless it is congested


class Events:
    """Begins and ends events. Only one process may begin and end events. The workers see them at once."""

    def __init__(self, scenario: Scenario, fabric: Fabric, workers: list[t.Tables]) -> None:
        self.active: dict[int, LabEvent] = {}
        self.garbage_per_second = zeros(1, np.float64, shared=True)
        self._seed, self._workers, self._tables = scenario.seed, workers, workers[0]
        self.targets = Targets(scenario.fabric, fabric, self._tables)
        nics, self._is_to_host = len(fabric) + np.arange(len(fabric.nic_switch)), np.zeros(len(fabric.port_peer), bool)
        self._is_to_host[link_rows(self._tables.nodes, self._tables.listed, fabric.nic_switch, nics)] = True
        self._footprints: dict[int, _Footprint] = {}
        self._prepared: dict[int, _Place] = {}
        self._shutting = defaultdict[int, list[int]](list)  # for each link, the events under way that shut it
        self._kinds: Counter[str] = Counter()  # of those under way
        self._givers: dict[int, np.ndarray] = {}  # for each trait and switch, how many events give it

    def prepare(self, index: int, event: LabEvent) -> None:
        """Makes a later `begin` quick. Finding every rack's ports takes a second at a million hosts."""
        if not isinstance(event, Garbage | PlannedWork):
            self._prepared[index] = self._place_of(index, event)

    def begin(self, index: int, event: LabEvent, now: float) -> None:
        if index in self.active or index >= len(self._tables.events):
            raise BadInput(f"event {index}: it has already begun, or this lab has had too many")
        if not isinstance(event, Garbage | PlannedWork):
            place, row = self._prepared.pop(index, None) or self._place_of(index, event), self._tables.events[index]
            row["started_at"], row["seed"] = now, place.seed
            for name, value in row_of(event, self.targets).items():
                row[name] = value
            self._attach(index, event.kind, place)
        self.active[index] = event
        self._add_up_garbage()

    def end(self, index: int) -> None:
        if self.active.pop(index, None) is None:
            raise BadInput(f"event {index}: it is not under way")
        if gone := self._footprints.pop(index, None):
            if len(gone.link_bits):
                self._tables.links["congested"][gone.place.links] &= ~gone.link_bits
            if len(gone.slots):
                self._tables.nodes["events"][gone.place.nodes] &= ~(1 << gone.slots).astype(np.uint16)
            self._refresh(index, gone, -1)
        self._add_up_garbage()

    def matched(self, index: int) -> int:
        """How many packets a fault, a full queue or a prober's NIC could have hit."""
        return sum(int(worker.matched[index]) for worker in self._workers)

    def overtaken(self, index: int) -> int:
        """How many probes a fault corrupted that then met another fate."""
        return sum(int(worker.overtaken[index]) for worker in self._workers)

    def _add_up_garbage(self) -> None:
        self.garbage_per_second[0] = sum(e.per_second for e in self.active.values() if isinstance(e, Garbage))

    def _place_of(self, index: int, event: LabEvent) -> _Place:
        seed = int((chance := np.random.default_rng([self._seed, index])).integers(1 << 62))
        nodes, links = self.targets.of(event, chance)
        owners = self.targets.owners(links)
        traits = [(t.PORT_EVENTS, distinct(owners)), (t.LINK_EVENTS, distinct(owners[~self._is_to_host[links]]))]
        traits += [(TRAITS[event.kind], nodes)] if event.kind in TRAITS else []
        return _Place(seed, nodes, links, np.searchsorted(nodes, owners if event.kind in HOLDING else []), traits)

    def _attach(self, index: int, kind: str, place: _Place) -> None:
        slots = np.zeros(0, np.int64) if kind in SHUTTING else self._take_slots(index, place.nodes)
        link_bits = (1 << slots[place.node_of_link]).astype(np.uint16)
        if kind in HOLDING:
            self._tables.links["congested"][place.links] |= link_bits
        self._footprints[index] = _Footprint(kind, place, slots, link_bits)
        self._refresh(index, self._footprints[index], 1)

    def _take_slots(self, index: int, nodes: np.ndarray) -> np.ndarray:
        """Puts an event into a free slot of each node. The slot is filled before its bit is set, so a worker never
        reads half of the change."""
        taken = self._tables.nodes["events"][nodes].astype(np.int64)
        slots = np.log2(~taken & (taken + 1)).astype(np.int64)
        if (slots >= t.EVENTS_PER_NODE).any():
            raise BadInput(f"event {index}: more than {t.EVENTS_PER_NODE} events at once on one switch or host")
        self._tables.node_events[nodes * t.EVENTS_PER_NODE + slots] = index
        if self._tables.events[index]["per_second"]:
            self._tables.buckets["spent"][nodes * t.EVENTS_PER_NODE + slots] = 0
        self._tables.nodes["events"][nodes] = taken | 1 << slots
        return slots

    def _refresh(self, index: int, changed: _Footprint, step: int) -> None:
        """Works out again what several events may have in common. `step` is 1 as one begins, and -1 as it ends."""
        tables, place = self._tables, changed.place
        self._kinds[changed.kind] += step
        if changed.kind in SHUTTING:
            tables.links["shut_by"][place.links] = [self._shut_by(link, index, step) for link in place.links.tolist()]
            tables.settings["shut_events"] = sum(self._kinds[kind] for kind in SHUTTING[1:])
        elif changed.kind.startswith("host"):
            tables.links["host_trouble"][place.links] = tables.nodes["events"][place.nodes] > 0
        if len(place.links):
            octets = distinct(place.links // 8)
            links = tables.links.take(rows := 8 * octets[:, None] + np.arange(8), mode="clip")
            is_eventful = (links["shut_by"] | links["congested"] > 0) | links["host_trouble"]
            tables.eventful[octets] = np.packbits(is_eventful & (rows < len(tables.links)), bitorder="little")
        for trait, switches in place.traits:
            if trait not in self._givers:
                self._givers[trait] = np.zeros(int(tables.settings["first_nic"][0]), np.int32)
            self._givers[trait][switches] += step
        switches = np.concatenate([switches for _, switches in place.traits])
        given = [trait * (givers[switches] > 0) for trait, givers in self._givers.items()]
        tables.nodes["traits"][switches] = np.bitwise_or.reduce(given)
        in_band = (givers for trait, givers in self._givers.items() if trait & t.COPIES_IN_BAND)
        tables.settings["has_in_band_copies"] = any(givers.any() for givers in in_band)

    def _shut_by(self, link: int, index: int, step: int) -> int:
        """One more than the index of the event to be named, or 0. A link stays shut until the last has ended."""
        events = self._shutting[link]
        events.append(index) if step > 0 else events.remove(index)
        events = [each for each in events[::-1] if each in self._footprints]
        return 1 + max(events, key=lambda each: SHUTTING.index(self._footprints[each].kind), default=-1)
