"""Puts the probers' packets in the order of their times, for the policers that they share.

A simulated prober hands over 10 ms of packets at once, where a real one's socket sends each train when it is due.
Carried as they came, the first prober's packets would take all the tokens of those 10 ms.
"""

from random import Random

import numpy as np

from hopsight.base.jit import kernel
from hopsight.wire.octets import copy_bytes
from hopsight.wire.trains import TRAIN, Packets
from hopsight_lab.network.dataplane.tables import SENDER
from hopsight_lab.network.model import Network

# A real prober wakes a little late, by chance. With none of that, two that send at the same pace would keep their
# distance for good, and a policer would favour the one that follows the longer gap.
LAG_S = 0.00025
PADDING = 64  # the data plane reads whole words


class Departures:
    def __init__(self, network: Network) -> None:
        self._network, self._random = network, Random("departures")
        self._data, self._used = np.zeros(0, np.uint8), 0
        self._trains, self._senders, self._times = np.zeros(0, TRAIN), np.zeros(0, SENDER), np.zeros(0)
        self._lag_s: dict[str, tuple[float, float]] = {}  # by prober: when it last woke, and its lag then

    def add(self, prober: str, packets: Packets, now: float) -> None:
        if self._lag_s.get(prober, (0, 0))[0] != now:
            self._lag_s[prober] = now, self._random.uniform(0, LAG_S)
        self._make_room(len(packets.data))
        trains, senders = packets.trains.copy(), np.zeros(len(packets.trains), SENDER)
        self._used = _gather(packets.data, trains, self._data, self._used)
        senders[:] = self._network.probers.index(prober), self._lag_s[prober][1]
        earlier = self._times[self._senders["prober"] == self._network.probers.index(prober)].max(initial=0)
        times = np.concatenate([self._times, np.maximum(trains["arrived_at"] + senders["lag_s"], earlier)])
        order = np.argsort(times, kind="stable")
        self._times = times[order]
        self._trains, self._senders = _merged(self._trains, trains, order), _merged(self._senders, senders, order)

    def carry_until(self, now: float) -> None:
        """Each train crosses the fabric at its own time."""
        if count := int(self._times.searchsorted(now, "right")):
            self._network.carry_mixed(self._senders[:count], Packets(self._data, self._trains[:count]), 0.0)
            self._trains, self._senders, self._times = self._trains[count:], self._senders[count:], self._times[count:]

    def _make_room(self, size: int) -> None:
        if self._used + size + PADDING > len(self._data):
            waiting = int(np.dot(self._trains["size"], self._trains["count"].astype(np.int64)))
            data = np.empty(4 * (waiting + size) + PADDING, np.uint8)
            self._data, self._used = data, _gather(self._data, self._trains, data, 0)


def _merged(old: np.ndarray, new: np.ndarray, order: np.ndarray) -> np.ndarray:
    """Merges records as bytes, which NumPy does many times faster."""
    return np.concatenate([old.view(np.uint8), new.view(np.uint8)]).view(old.dtype).take(order)


@kernel
def _gather(source, trains, target, at):
    """Copies the trains' bytes to `target` from `at` on, and points the trains there. Returns where they end."""
    for train in trains:
        length = train["size"] * train["count"]
        copy_bytes(target, at, source, train["offset"], length)
        train["offset"], at = at, at + length
    return at
