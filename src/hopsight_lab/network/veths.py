"""The lab behind veth pairs, so that every packet takes a node's way through the kernel, as in production.

Each node's interface has the node's name, and so has its far end, which is in a namespace of its own. The lab uses
packet sockets there, which cost it twenty times what rings do.
"""

import os
import select
import time
from collections.abc import Iterable
from functools import partial

import numpy as np

from hopsight.base.config import Config
from hopsight.wire import tap, uplinks
from hopsight.wire.trains import TRAIN, Packets, Refused, offsets_of
from hopsight.wire.xdp.port import queues_of
from hopsight_lab.network import namespaces
from hopsight_lab.network.ports import Gateway, Send
from hopsight_lab.network.wiring import zeros
from hopsight_lab.scenario.schema import Scenario

FAR_ENDS = "fabric"
MTU = 1700  # a copy of the largest probe fits
NOBODY = 2 << 40  # as the address of what the lab sends, so that no kernel answers it
GATEWAY_BYTES = 256 << 20  # measured: half overflowed with three slices of a busy prober
SWITCHES_PER_WORKER = 70  # measured: a worker sends 280,000 packets a second, and each switch takes over 3,000
QUEUES, PACKET_QDISC_BYPASS = 16, 20  # chosen; given: with that option, a packet takes the queue of its sender's core
TAKEN = 1 << 20  # in the status of a block that a worker holds; the kernel has no use for this bit
RETRY_S, TRIES = 0.0005, 20


def workers_for(scenario: Scenario) -> int:
    """For each prober. They may have half of the machine."""
    probers, cores = scenario.cluster.probers, len(os.sched_getaffinity(0))
    return max(1, min(len(scenario.fabric.switches()) // SWITCHES_PER_WORKER, cores // 2) // probers)


def lay_cables(nodes: Iterable[str], workers: int = 1) -> None:
    """Moves this thread, and all that it starts from now on, to a network that has only these and a loopback.
    One core at a time receives from a queue, so for several `workers` each veth has many."""
    if obstacle := namespaces.missing([]):
        raise namespaces.Unavailable(obstacle)
    namespaces.isolate()
    lines = [f"ip netns add {FAR_ENDS}"]
    queues = QUEUES if workers > 1 else 1
    shape = f"mtu {MTU} numrxqueues {queues} numtxqueues {queues}"
    for node in nodes:
        lines += [f"ip link add {node} {shape} up type veth peer name {node} {shape} netns {FAR_ENDS}"]
        lines += [f"ip -n {FAR_ENDS} link set {node} up"]
    namespaces.shell(None, lines)


class TapGateway(tap.Tap):
    """Made before the fork. Its workers take the ring's blocks in turn, and each gives back its own."""

    def __init__(self, interface: str) -> None:
        super().__init__(interface, tap.EVERYTHING, ring_bytes=GATEWAY_BYTES)
        self.tails, self.is_behind = np.zeros(0, np.int64), True  # the kernel has already waited for a whole block
        self._next_block = zeros(1, int, shared=True)

    def receive(self) -> Packets | None:
        self.give_back()
        self._block = self._next_block.item()
        packets = None if self._headers[self._block][tap.STATUS] & TAKEN else super().receive()
        self._next_block[0] = (self._block + self._lent) % len(self._headers)
        if packets is None:
            time.sleep(RETRY_S)  # the socket reads as ready for as long as any worker holds its last block
        else:
            self._headers[self._block][tap.STATUS] |= TAKEN
        return packets

    def wait(self, seconds: float) -> bool:
        return bool(select.select([self], [], [], seconds)[0])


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
        senders = {name: uplinks.UplinkSender([uplinks.Uplink(name, 0, NOBODY)]) for name in self._nodes}
        for name, sender in senders.items():
            sender.socket.setsockopt(tap.SOL_PACKET, PACKET_QDISC_BYPASS, queues_of(name) > 1)
        return {name: partial(_send, sender) for name, sender in senders.items()}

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
