"""The whole stand-in network, without sockets or clocks: packets and the time go in, and packets come out."""

import bisect
import math
from collections.abc import Callable, Collection, Iterator
from functools import partial
from typing import Any

import numba
import numpy as np

from hopsight.topology.fabric import Fabric
from hopsight.topology.load import build_fabric
from hopsight.wire.trains import TRAIN, Packets, pack, unpack
from hopsight_lab.network.clos import topology_of
from hopsight_lab.network.control import Counters
from hopsight_lab.network.dataplane import delivery, loops
from hopsight_lab.network.dataplane.tables import COPY, SENDER, Outbox
from hopsight_lab.network.events import Events
from hopsight_lab.network.garbage import PERIOD_S, GarbageMaker
from hopsight_lab.network.recorder import Recorder
from hopsight_lab.network.wiring import build_tables, with_upper_nics, zeros
from hopsight_lab.scenario.conditions import HostJitter, Policer
from hopsight_lab.scenario.schema import Scenario, Shape

NO_TAILS, NO_COPIES = np.zeros(0, np.int64), np.zeros(0, COPY)


class Unwritten:
    """Copies that have reached an analyzer. They get their bytes only when they are read, and so are in the cache then.
    Meanwhile they take room in the network's heap."""

    def __init__(self, network: "Network", copies: np.ndarray, trains: np.ndarray) -> None:
        self._network, self._copies, self.trains = network, copies, trains

    def write(self) -> Packets:
        """Writes the packets, once. They are valid until others are written."""
        copies, self._copies = self._copies, NO_COPIES
        return self._network.write_copies(copies, self.trains, True)

    def peek(self, train: int, number: int) -> bytes:
        """One packet of one train."""
        alone, place = _copy_of(self.trains[train : train + 1]), sum(self.trains["count"][:train].tolist()) + number
        alone["offset"], alone["count"] = 0, 1
        return unpack(self._network.write_copies(self._copies[place : place + 1], alone, False))[0]

    def __del__(self) -> None:
        if len(self._copies):
            self._network.forget_copies(self._copies)


class Network:
    """`fabric` is built from `topology_of(scenario)`. Time is in seconds, starts at `origin` and never goes back.

    With several `workers`, each forked process calls `become` and then carries its share of the packets.
    Events, sequence numbers, counters and the ground truth are common to them all.
    """

    def __init__(
        self, scenario: Scenario, fabric: Fabric, marks: list[int] | None = None, origin: float = 0.0, workers: int = 1
    ) -> None:
        self.probers, fabric = fabric.prober_names, with_upper_nics(fabric)
        self.analyzers = [f"analyzer-{number}" for number in range(scenario.cluster.analyzers)]
        self._has_jitter = any(isinstance(event, HostJitter) for event in scenario.events)
        self.needs_time_order = self._has_jitter or any(isinstance(event, Policer) for event in scenario.events)
        self.next_due_at = math.inf  # `due` has nothing before this, unless packets are carried or garbage begins
        self.copy_gap_s, self._copies_at = 0.0, -math.inf  # copies leave no more often than this
        self._workers = build_tables(scenario, fabric, marks or scenario.system_probing.marks, origin, workers)
        self.events = Events(scenario, fabric, self._workers)
        self.recorder = Recorder(fabric, self._workers)
        self._number = {name: number for number, name in enumerate([*self.probers, *self.analyzers])}
        self._is_cut = zeros(len(self._number), bool, shared=True)
        self._liking = np.random.default_rng([scenario.seed, 0, 1]).random((len(fabric), len(self.analyzers)))
        self.become(0)
        self._carry = _compiled(loops.carry, self._tables, np.zeros(1, SENDER), *pack([b"any"])[:2], NO_TAILS, 0.0)
        self._release_replies = _compiled(loops.release_replies, self._tables, 0.0)
        self._release_copies = _compiled(loops.release_copies, self._tables, 0.0)
        self._write_copies = _compiled(delivery.write_copies, self._tables, NO_COPIES, np.zeros(0, TRAIN), True)
        self._forget_copies = _compiled(delivery.forget_copies, self._tables, NO_COPIES)
        self.steer(self.analyzers)

    def become(self, worker: int) -> None:
        self._tables = self._workers[worker]
        self._garbage = GarbageMaker(int(self._tables.current["dice"][0]), list(self._number))

    def carry(self, prober: str, packets: Packets, now: float, tails: np.ndarray = NO_TAILS) -> None:
        """Takes a prober's packets into the fabric. They were sent at their `arrived_at`, or now if that is 0.
        If any train has tails, `tails` has a place for each packet, and says where in the data those are."""
        if not self.is_cut(prober):
            senders = np.zeros(len(packets.trains), SENDER)
            senders["prober"] = self._number[prober]
            self.carry_mixed(senders, packets, now, tails)

    def carry_mixed(self, senders: np.ndarray, packets: Packets, now: float, tails: np.ndarray = NO_TAILS) -> None:
        """The same for the trains of several probers, each with its SENDER."""
        data, trains = np.ascontiguousarray(packets.data, np.uint8), np.ascontiguousarray(packets.trains, TRAIN)
        self._carry(self._tables, senders, data, trains, tails, now)

    def due(self, now: float, with_copies: bool = True) -> Iterator[tuple[str, Packets]]:
        """All that reaches a prober or an analyzer by now, replies first. Each lot is valid until the next is taken."""
        return ((receiver, written(lot)) for receiver, lot in self.arriving(now, with_copies, is_read_later=False))

    def arriving(
        self, now: float, with_copies: bool = True, is_read_later: bool = True
    ) -> Iterator[tuple[str, Packets | Unwritten]]:
        """The same, for a caller that reads them later."""
        garbage_per_second = float(self.events.garbage_per_second[0]) / len(self._workers)
        for receiver, packets in self._released(now, with_copies, is_read_later):
            if garbage_per_second:
                peek = packets.peek if isinstance(packets, Unwritten) else partial(_peek, packets)
                self._garbage.overhear(receiver, packets.trains, peek)
            if not self.is_cut(receiver):
                yield receiver, packets
        yield from (lot for lot in self._garbage.due(garbage_per_second, now) if not self.is_cut(lot[0]))
        if garbage_per_second:
            self.next_due_at = min(self.next_due_at, now + PERIOD_S)

    def _released(
        self, now: float, with_copies: bool, is_read_later: bool
    ) -> Iterator[tuple[str, Packets | Unwritten]]:
        queued_until = self._release_replies(self._tables, now)
        for prober, replies in _empty(self._tables.to_probers, self.probers):
            yield prober, _by_time(replies) if self._has_jitter else replies
        self.next_due_at = self._copies_at
        while with_copies and self.next_due_at <= now:
            self.next_due_at, self._copies_at = self._release_copies(self._tables, now), now + self.copy_gap_s
            stop, copies = 0, self._tables.leaving.in_order
            for analyzer, lot in _empty(self._tables.to_analyzers, self.analyzers):
                start, stop = stop, stop + sum(lot.trains["count"].tolist())
                if is_read_later:
                    yield analyzer, Unwritten(self, _copy_of(copies[start:stop]), _copy_of(lot.trains))
                else:
                    yield analyzer, self.write_copies(copies[start:stop], lot.trains, True)
        self.next_due_at = min(self.next_due_at, queued_until)

    def write_copies(self, copies: np.ndarray, trains: np.ndarray, is_last_use: bool) -> Packets:
        self._write_copies(self._tables, copies, trains, is_last_use)
        return Packets(self._tables.to_analyzers.data, trains)

    def forget_copies(self, copies: np.ndarray) -> None:
        self._forget_copies(self._tables, copies)

    def steer(self, analyzers: Collection[str]) -> None:
        """Leads the anycast address to these analyzers alone. A switch moves only if its own has gone or come back."""
        if analyzers:
            reachable = np.array([name in analyzers for name in self.analyzers])
            self._tables.analyzer_of[:] = (self._liking + reachable).argmax(axis=1)

    def set_cut(self, node: str, cut: bool) -> None:
        if node in self._number:
            self._is_cut[self._number[node]] = cut

    def is_cut(self, node: str) -> bool:
        return bool(self._is_cut[self._number[node]])

    def counters(self, overflows: int = 0) -> Counters:
        """The lab's counters. Only the owner of the sockets knows their `overflows`."""
        tallies = np.concatenate([worker.tally for worker in self._workers])
        totals = {name: tallies[name].sum().item() for name in Counters.__annotations__ if name != "overflows"}
        return Counters(**totals | {"overflows": overflows, "worst_wait_ms": tallies["worst_wait_ms"].max().item()})


def written(lot: Packets | Unwritten) -> Packets:
    return lot.write() if isinstance(lot, Unwritten) else lot


def _peek(packets: Packets, train: int, number: int) -> bytes:
    offset, size, _, _, tail, gap = packets.trains[train].tolist()
    head = packets.data[offset + (size - tail + gap) * number :]
    place = head[size - tail :][:gap].view(np.int64).item() if tail else 0
    return head[: size - tail].tobytes() + packets.data[place : place + tail].tobytes()


def _copy_of(records: np.ndarray) -> np.ndarray:
    """Copies records as bytes, which NumPy does many times faster."""
    return np.frombuffer(records.view(np.uint8).copy(), records.dtype)


def _compiled(kernel: Any, *examples: object) -> Callable[..., Any]:
    """The kernel for arguments like these. Calling it directly skips working out the types of some 50 arrays."""
    return kernel.compile(tuple(map(numba.typeof, examples)))


def _by_time(packets: Packets) -> Packets:
    return Packets(packets.data, packets.trains.take(np.argsort(packets.trains["arrived_at"], kind="stable")))


def _empty(outbox: Outbox, names: list[str]) -> Iterator[tuple[str, Packets]]:
    if count := int(outbox.used[1]):
        outbox.used[:] = 0
        trains, receivers = outbox.trains[:count], outbox.receivers[:count].tolist()
        if receivers != sorted(receivers):
            trains = trains[np.argsort(receivers, kind="stable")]
            receivers.sort()
        start = 0
        while start < count:
            stop = bisect.bisect_right(receivers, receivers[start])
            yield names[receivers[start]], Packets(outbox.data, trains[start:stop])
            start = stop


def compile_kernels() -> None:
    """Compiles the data plane, or loads it from the cache."""
    shape = Shape(pods=1, tors_per_pod=1, leaves_per_pod=1, spines_per_plane=1, borders=1, hosts_per_tor=(1, 1))
    scenario = Scenario(duration=1, fabric=shape)
    Network(scenario, build_fabric(topology_of(scenario)))
