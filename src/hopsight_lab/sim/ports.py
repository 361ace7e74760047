"""The nodes' sockets: what the network has delivered waits here until it is read."""

from collections import defaultdict, deque
from collections.abc import Callable

import numpy as np

from hopsight.base.jit import kernel
from hopsight.wire.octets import copy_bytes
from hopsight.wire.trains import Packets
from hopsight_lab.network.model import Network, Unwritten, written
from hopsight_lab.sim.agenda import Agenda
from hopsight_lab.sim.departures import Departures
from hopsight_lab.sim.links import LAB

MOST_UNWRITTEN = 24  # chosen: lots for one node. One that has stopped reading must not fill the network's heap


class Ports:
    def __init__(self, agenda: Agenda, network: Network, is_open: Callable[[str, str], bool] = lambda *_: True) -> None:
        """`is_open` says whether packets now pass from one machine to another."""
        self._is_open = is_open
        self.agenda, self._network, self._emptied_at = agenda, network, 0.0
        self._waiting: defaultdict[str, deque[Packets | Unwritten]] = defaultdict(deque)
        self._departures = Departures(network)

    def send(self, prober: str, packets: Packets) -> None:
        if self._is_open(prober, LAB):
            now, packets = self.agenda.now, Packets(packets.data, packets.trains.copy())
            packets.trains["arrived_at"] = packets.trains["arrived_at"].clip(
                now
            )  # a prober that is behind sends at once
            if self._network.needs_time_order:
                self._departures.add(prober, packets, now)
            else:
                self._network.carry(prober, packets, now)
        self._emptied_at = 0.0

    def receive(self, node: str) -> Packets | None:
        """The node's next packets, which are valid until the next call."""
        self.take_in()
        return written(self._waiting[node].popleft()) if self._waiting[node] else None

    def take_in(self) -> None:
        if (now := self.agenda.now) > self._emptied_at:
            self._emptied_at = now
            self._departures.carry_until(now)
            for receiver, lot in self._network.arriving(now):
                if self._is_open(LAB, receiver):
                    waiting = self._waiting[receiver]
                    may_wait = isinstance(lot, Unwritten) and len(waiting) < MOST_UNWRITTEN
                    waiting.append(lot if may_wait else Packets(*_keep(*written(lot)[:2])))

    def catch_up(self) -> None:
        """Carries what has left the probers by now, before the network changes."""
        self._departures.carry_until(self.agenda.now)

    def open(self, node: str) -> None:
        """A new process has new sockets."""
        self._waiting[node].clear()


class SimulatedWire:
    """A prober's Wire, which never overflows."""

    def __init__(self, ports: Ports, prober: str) -> None:
        self._ports, self._prober = ports, prober

    def now(self) -> float:
        return self._ports.agenda.now

    def send(self, packets: Packets) -> bool:
        self._ports.send(self._prober, packets)
        return True

    def receive(self) -> Packets | None:
        return self._ports.receive(self._prober)

    def overflows(self) -> int:
        return 0


@kernel
def _keep(data, trains):
    """A copy of the trains' bytes alone, since the network uses its buffer again. Like a kernel's stamp,
    `arrived_at` stays the time at which a train came, and is not that at which it is read."""
    total = 0
    for train in trains:
        total += train["size"] * train["count"]
    kept, moved, at = np.empty(total + 64, np.uint8), trains.copy(), 0
    for train in moved:
        length = train["size"] * train["count"]
        copy_bytes(kept, at, data, train["offset"], length)
        train["offset"], at = at, at + length
    return kept, moved
