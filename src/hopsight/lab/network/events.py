"""Events beginning and ending: each becomes a row of the event table, and takes a slot at every node it touches."""

import numpy as np

from hopsight.inputs import BadInput
from hopsight.lab.network.dataplane import tables as t
from hopsight.lab.network.wiring import zeros
from hopsight.lab.scenario import Garbage, HostTrouble, LabEvent, MirrorTrouble, Scenario, SwitchFault
from hopsight.topology.fabric import Fabric

KINDS = {
    "loss": t.LOSS,
    "switch_down": t.LOSS,
    "blackhole": t.BLACKHOLE,
    "corruption": t.CORRUPTION,
    "host_stall": t.HOST_TROUBLE,
    "host_down": t.HOST_TROUBLE,
    "mirror_off": t.MIRROR_OFF,
    "mirror_loss": t.MIRROR_LOSS,
    "mirror_delay": t.MIRROR_DELAY,
}
DIRECTIONS = {"any": t.ANY, "down": t.DOWN, "up": t.UP, "across": t.ACROSS}


class Events:
    """Only one process may begin and end events. The workers see them at once."""

    def __init__(self, scenario: Scenario, fabric: Fabric, workers: list[t.Tables]) -> None:
        self.active: dict[int, LabEvent] = {}
        self.garbage_per_second = zeros(1, np.float64, shared=True)
        self._scenario, self._fabric, self._workers, self._tables = scenario, fabric, workers, workers[0]
        self._slots: dict[int, tuple[np.ndarray, np.ndarray]] = {}
        # These take a second for a million hosts, which would hold up the events after the first surge.
        self._host_number = {host: nic for nic, host in enumerate(fabric.nic_host)}
        self._host_of = np.array([self._host_number[host] for host in fabric.nic_host])

    def begin(self, index: int, event: LabEvent, now: float) -> None:
        if index in self.active or index >= len(self._tables.events):
            raise BadInput(f"event {index}: it has already begun, or this lab has had too many")
        if isinstance(event, SwitchFault | HostTrouble | MirrorTrouble):
            chance = np.random.default_rng([self._scenario.seed, index])
            row = self._tables.events[index]
            row["started_at"], row["kind"], row["seed"] = now, KINDS[event.kind], chance.integers(1 << 62)
            for name, value in self._fields(event).items():
                row[name] = value
            self._attach(index, self._touched(event, chance))
        self.active[index] = event
        self._add_up_garbage()

    def end(self, index: int) -> None:
        if self.active.pop(index, None) is None:
            raise BadInput(f"event {index}: it is not under way")
        if index in self._slots:
            nodes, slots = self._slots.pop(index)
            self._tables.nodes["events"][nodes] &= ~(1 << slots).astype(np.uint16)
            self._flag_racks(nodes)
        self._add_up_garbage()

    def matched(self, index: int) -> int:
        """How many packets a switch fault could have hit."""
        return sum(int(worker.matched[index]) for worker in self._workers)

    def _add_up_garbage(self) -> None:
        self.garbage_per_second[0] = sum(e.per_second for e in self.active.values() if isinstance(e, Garbage))

    def _attach(self, index: int, nodes: np.ndarray) -> None:
        """The slot is filled before its bit is set, so a worker never reads half of the change."""
        taken = self._tables.nodes["events"][nodes].astype(np.int64)
        slots = np.log2(~taken & (taken + 1)).astype(np.int64)
        if (slots >= t.EVENTS_PER_NODE).any():
            raise BadInput(f"event {index}: more than {t.EVENTS_PER_NODE} events at once on one switch or host")
        self._tables.node_events[nodes * t.EVENTS_PER_NODE + slots] = index
        self._tables.nodes["events"][nodes] = taken | 1 << slots
        self._slots[index] = nodes, slots
        self._flag_racks(nodes)

    def _flag_racks(self, changed: np.ndarray) -> None:
        """The express way reads no NIC's row, so its ToR tells of its events."""
        switches, others = np.split(self._tables.nodes, [len(self._fabric)])
        if (changed >= len(switches)).any():
            switches["troubled_nics"] = np.isin(np.arange(len(switches)), others["switch"][others["events"] > 0])

    def _fields(self, event: SwitchFault | HostTrouble | MirrorTrouble) -> dict[str, float]:
        if isinstance(event, SwitchFault):
            return {
                "rate": 1 if event.kind == "switch_down" else event.rate,
                "eats_mirror": event.eats_mirror or event.kind == "switch_down",
                "keeps_checksum": event.keeps_checksum,
                "direction": DIRECTIONS[event.direction],
                "at_egress": event.stage == "egress",
                "chip": t.NONE if event.chip is None else event.chip,
                "peer": t.NONE if event.peer is None else self._node_named(event.peer),
                "min_bytes": event.min_bytes,
                "every": event.every or 0,
                "active": event.active or 0,
            }
        rate = event.rate if isinstance(event, MirrorTrouble) else 1 if event.kind == "host_down" else event.drop
        return {"rate": rate, "least_delay": event.delay_ms[0] / 1000, "most_delay": event.delay_ms[1] / 1000}

    def _touched(self, event: SwitchFault | HostTrouble | MirrorTrouble, chance: np.random.Generator) -> np.ndarray:
        fabric = self._fabric
        if not isinstance(event, HostTrouble):
            return np.array([fabric.number[name] for name in self._scenario.fabric.matching(event.switch)])
        if event.host:
            return len(fabric) + self._nics_of(event.host)
        tors = [fabric.number[name] for name in self._scenario.fabric.matching(str(event.rack))]
        nics = np.flatnonzero(np.isin(fabric.nic_switch, tors))
        hosts = np.unique(self._host_of[nics])
        chosen = chance.choice(hosts, int(np.ceil(event.share * len(hosts) - 1e-9)), replace=False)
        return len(fabric) + nics[np.isin(self._host_of[nics], chosen)]

    def _node_named(self, name: str) -> int:
        """A host stands for the link to its first NIC."""
        fabric = self._fabric
        if name in fabric.prober_names:
            return len(fabric) + len(fabric.nic_host) + fabric.prober_names.index(name)
        return fabric.number[name] if name in fabric.number else len(fabric) + int(self._nics_of(name)[0])

    def _nics_of(self, host: str) -> np.ndarray:
        if host not in self._host_number:
            raise BadInput(f"host: its rack is too small to have {host}")
        return np.flatnonzero(self._host_of == self._host_number[host])
