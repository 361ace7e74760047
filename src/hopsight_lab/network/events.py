"""Events beginning and ending: each becomes a row of the event table, and marks the nodes and links it touches."""

from dataclasses import dataclass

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


@dataclass
class _Footprint:
    kind: str
    nodes: np.ndarray
    slots: np.ndarray  # for each of the nodes; empty for an event that only shuts links
    links: np.ndarray
    link_bits: np.ndarray  # for each of the links, the bit of its switch's slot; empty unless it is congested
    traits: list[tuple[int, np.ndarray]]  # each with the switches that it gives it to


class Events:
    """Only one process may begin and end events. The workers see them at once."""

    def __init__(self, scenario: Scenario, fabric: Fabric, workers: list[t.Tables]) -> None:
        self.active: dict[int, LabEvent] = {}
        self.garbage_per_second = zeros(1, np.float64, shared=True)
        self._seed, self._workers, self._tables = scenario.seed, workers, workers[0]
        self.targets = Targets(scenario.fabric, fabric, self._tables)
        nics, self._is_to_host = len(fabric) + np.arange(len(fabric.nic_switch)), np.zeros(len(fabric.port_peer), bool)
        self._is_to_host[link_rows(self._tables.nodes, self._tables.listed, fabric.nic_switch, nics)] = True
        self._footprints: dict[int, _Footprint] = {}

    def begin(self, index: int, event: LabEvent, now: float) -> None:
        if index in self.active or index >= len(self._tables.events):
            raise BadInput(f"event {index}: it has already begun, or this lab has had too many")
        if not isinstance(event, Garbage | PlannedWork):
            chance, row = np.random.default_rng([self._seed, index]), self._tables.events[index]
            row["started_at"], row["seed"] = now, chance.integers(1 << 62)
            for name, value in row_of(event, self.targets).items():
                row[name] = value
            self._attach(index, event.kind, *self.targets.of(event, chance))
        self.active[index] = event
        self._add_up_garbage()

    def end(self, index: int) -> None:
        if self.active.pop(index, None) is None:
            raise BadInput(f"event {index}: it is not under way")
        if gone := self._footprints.pop(index, None):
            if len(gone.link_bits):
                self._tables.links["congested"][gone.links] &= ~gone.link_bits
            if len(gone.slots):
                self._tables.nodes["events"][gone.nodes] &= ~(1 << gone.slots).astype(np.uint16)
            self._refresh(gone)
        self._add_up_garbage()

    def matched(self, index: int) -> int:
        """How many packets a fault, a full queue or a prober's NIC could have hit."""
        return sum(int(worker.matched[index]) for worker in self._workers)

    def overtaken(self, index: int) -> int:
        """How many probes a fault corrupted that then met another fate."""
        return sum(int(worker.overtaken[index]) for worker in self._workers)

    def _add_up_garbage(self) -> None:
        self.garbage_per_second[0] = sum(e.per_second for e in self.active.values() if isinstance(e, Garbage))

    def _attach(self, index: int, kind: str, nodes: np.ndarray, links: np.ndarray) -> None:
        slots = np.zeros(0, np.int64) if kind in SHUTTING else self._take_slots(index, nodes)
        owners, link_bits = self.targets.owners(links), np.zeros(0, np.uint16)
        if kind == "congestion":
            link_bits = (1 << slots[np.searchsorted(nodes, owners)]).astype(np.uint16)
            self._tables.links["congested"][links] |= link_bits
        traits = [(t.PORT_EVENTS, distinct(owners)), (t.LINK_EVENTS, distinct(owners[~self._is_to_host[links]]))]
        traits += [(TRAITS[kind], nodes)] if kind in TRAITS else []
        self._footprints[index] = _Footprint(kind, nodes, slots, links, link_bits, traits)
        self._refresh(self._footprints[index])

    def _take_slots(self, index: int, nodes: np.ndarray) -> np.ndarray:
        """The slot is filled before its bit is set, so a worker never reads half of the change."""
        taken = self._tables.nodes["events"][nodes].astype(np.int64)
        slots = np.log2(~taken & (taken + 1)).astype(np.int64)
        if (slots >= t.EVENTS_PER_NODE).any():
            raise BadInput(f"event {index}: more than {t.EVENTS_PER_NODE} events at once on one switch or host")
        self._tables.node_events[nodes * t.EVENTS_PER_NODE + slots] = index
        if self._tables.events[index]["per_second"]:
            self._tables.buckets["spent"][nodes * t.EVENTS_PER_NODE + slots] = 0
        self._tables.nodes["events"][nodes] = taken | 1 << slots
        return slots

    def _refresh(self, changed: _Footprint) -> None:
        """Works out again what several events may have in common: a link stays shut until the last has ended."""
        tables, under_way = self._tables, self._footprints
        if changed.kind in SHUTTING:
            shut_by = np.zeros(len(tables.links), np.uint16)
            for kind in SHUTTING:
                for index in (index for index, each in under_way.items() if each.kind == kind):
                    shut_by[under_way[index].links] = index + 1
            tables.links["shut_by"][changed.links] = shut_by[changed.links]
            tables.settings["shut_events"] = sum(each.kind in SHUTTING[1:] for each in under_way.values())
        elif changed.kind.startswith("host"):
            tables.links["host_trouble"][changed.links] = tables.nodes["events"][changed.nodes] > 0
        if len(changed.links):
            octets = distinct(changed.links // 8)
            links = tables.links.take(rows := 8 * octets[:, None] + np.arange(8), mode="clip")
            is_eventful = (links["shut_by"] | links["congested"] > 0) | links["host_trouble"]
            tables.eventful[octets] = np.packbits(is_eventful & (rows < len(tables.links)), bitorder="little")
        traits = np.zeros(int(tables.settings["first_nic"][0]), np.uint16)
        for trait, switches in (pair for each in under_way.values() for pair in each.traits):
            traits[switches] |= trait
        tables.nodes["traits"][: len(traits)] = traits
        tables.settings["has_in_band_copies"] = (traits & t.COPIES_IN_BAND).any()
