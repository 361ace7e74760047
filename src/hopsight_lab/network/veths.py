"""The lab behind veth pairs, so that every packet takes a node's way through the kernel, as in production.

Each node's interface has the node's name, and so has its far end, which is in a namespace of its own. The lab uses
packet sockets there, and one worker for each prober, so this is for small drills.
"""

import select
import time
from collections.abc import Iterable
from functools import partial

import numpy as np

from hopsight.base.config import Config
from hopsight.wire import tap, uplinks
from hopsight.wire.trains import TRAIN, Packets, Refused, offsets_of
from hopsight_lab.network import namespaces
from hopsight_lab.network.ports import Gateway, Send

FAR_ENDS = "fabric"
MTU = 1700  # a copy of the largest probe fits
NOBODY = 2 << 40  # as the address of what the lab sends, so that no kernel answers it
GATEWAY_BYTES = 256 << 20  # measured: half overflowed with three slices of a busy prober
RETRY_S, TRIES = 0.0005, 20


def lay_cables(nodes: Iterable[str]) -> None:
    """Moves this thread, and all that it starts from now on, to a network that has only these and a loopback."""
    if obstacle := namespaces.missing([]):
        raise namespaces.Unavailable(obstacle)
    namespaces.isolate()
    lines = [f"ip netns add {FAR_ENDS}"]
    for node in nodes:
        lines += [f"ip link add {node} mtu {MTU} up type veth peer name {node} mtu {MTU} netns {FAR_ENDS}"]
        lines += [f"ip -n {FAR_ENDS} link set {node} up"]
    namespaces.shell(None, lines)


class TapGateway:
    def __init__(self, interface: str) -> None:
        self._tap = tap.Tap(interface, tap.EVERYTHING, ring_bytes=GATEWAY_BYTES)
        self.tails, self.is_behind = np.zeros(0, np.int64), True  # the kernel has already waited for a whole block
        self.receive, self.give_back, self.overflows = self._tap.receive, self._tap.give_back, self._tap.overflows

    def wait(self, seconds: float) -> bool:
        return bool(select.select([self._tap], [], [], seconds)[0])


class VethPorts:
    def __init__(self, config: Config) -> None:
        self._nodes = [*config.probers, *config.analyzers]
        with namespaces.visiting(FAR_ENDS):
            self.gateways: dict[str, Gateway] = {name: TapGateway(name) for name in config.probers}
        tap.warm_up()
        uplinks.warm_up()

    def senders(self, worker: int) -> dict[str, Send]:
        """The worker's senders, one for each node. A worker stays among the far ends."""
        namespaces.enter(namespaces.NAMES / FAR_ENDS)
        return {name: partial(_send, uplinks.UplinkSender([uplinks.Uplink(name, 0, NOBODY)])) for name in self._nodes}

    def open(self) -> None:
        """The sockets are open from the start."""


def _send(sender: uplinks.UplinkSender, packets: Packets) -> None:
    """Sends the packets. A veth drops what it has no room for at once, where a switch would queue it. So that is sent
    again."""
    for _ in range(TRIES):
        if not isinstance(taken := sender.send(packets), Refused):
            return
        sizes = np.repeat(packets.trains["size"], packets.trains["count"])
        size_at, again = dict(zip(offsets_of(packets.trains), sizes, strict=True)), np.zeros(len(taken.offsets), TRAIN)
        again["offset"], again["size"], again["count"] = taken.offsets, [size_at[at] for at in taken.offsets], 1
        packets = Packets(packets.data, again)
        time.sleep(RETRY_S)
