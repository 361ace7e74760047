"""The lab's ends of its wires: rings in shared memory if the configuration has `rings`, and otherwise UDP sockets."""

import contextlib
import json
import os
import select
import socket
import threading
from collections.abc import Callable
from pathlib import Path
from typing import Protocol

import numpy as np

from hopsight.base.config import Config, split_address
from hopsight.base.lab_socket import RINGS_SOCKET, address_in
from hopsight.wire import shared_rings, trains
from hopsight.wire.lab_link import GREETING_BYTES, SENDING_RINGS
from hopsight.wire.shared_rings import Bank, CopyingSender, Receiver, Shape
from hopsight.wire.spool import Spool, with_room
from hopsight.wire.trains import Packets, TrainReceiver, TrainSender
from hopsight_lab.network.gateway import with_shared_room

TRAINS_AT_ONCE, FRAMES_AT_ONCE = 48, 8192  # measured: about a millisecond of a worker's time
BUSY_FRAMES_AT_ONCE = 1 << 16  # derived: twice what a busy prober sends between two reads
SOCKET_BYTES = 512 << 20  # more than the large probes that a busy prober may have unanswered
PROBES = Shape(SENDING_RINGS, 1 << 20, 128 << 20)  # derived: more than a prober may have unanswered
BUSY_PROBES = Shape(SENDING_RINGS, 1 << 21, 256 << 20)  # derived: the same, with 6.5 million a second
# Derived: frames for one prober or analyzer, from all the workers that send to it. Some send twice their share.
# An analyzer's last for a second's pause. A pool takes memory only as far as it is used; slots take 16 bytes each.
REPLY_SLOTS, COPY_SLOTS, MOST_IN_A_RING, BYTES_PER_SLOT = 1 << 20, 1 << 23, 1 << 19, 512

Send = Callable[[Packets], object]


class Gateway(Protocol):
    """Where a prober's packets enter the lab."""

    tails: np.ndarray  # see `Network.carry`
    is_behind: bool  # the last `receive` may have left some

    def wait(self, seconds: float) -> bool: ...
    def receive(self) -> Packets | None: ...
    def give_back(self) -> None: ...
    def overflows(self) -> int: ...


class Ports(Protocol):
    gateways: dict[str, Gateway]

    def senders(self, worker: int) -> dict[str, Send]: ...
    def open(self) -> None: ...


def _destinations(config: Config) -> dict[str, str]:
    replies = {name: str(each.replies) for name, each in config.probers.items()}
    return replies | {name: str(each.capture) for name, each in config.analyzers.items()}


class UdpGateway:
    def __init__(self, receiver: TrainReceiver | Spool) -> None:
        self.wait, self.overflows, self._receive = receiver.wait, receiver.overflows, receiver.receive
        self.tails, self.is_behind = np.zeros(0, np.int64), False

    def receive(self) -> Packets | None:
        packets = self._receive()
        self.is_behind = packets is not None and len(packets.trains) >= TRAINS_AT_ONCE
        return packets

    def give_back(self) -> None:
        """Does nothing, since the kernel has made a copy."""


class UdpPorts:
    def __init__(self, config: Config, workers_each: int, is_busy: bool) -> None:
        open_receiver = with_room if workers_each == 1 else TrainReceiver if is_busy else with_shared_room
        self._config, size = config, SOCKET_BYTES // (1 if is_busy else 4)
        self.gateways: dict[str, Gateway] = {
            name: UdpGateway(open_receiver(str(each.gateway), size, TRAINS_AT_ONCE))
            for name, each in config.probers.items()
        }
        trains.warm_up()

    def senders(self, worker: int) -> dict[str, Send]:
        return {name: TrainSender(address).send for name, address in _destinations(self._config).items()}

    def open(self) -> None:
        """The sockets are open from the start."""


class RingGateway(Receiver):
    def __init__(self, bank: Bank, bell: int, is_busy: bool = False) -> None:
        super().__init__(bank, BUSY_FRAMES_AT_ONCE if is_busy else FRAMES_AT_ONCE, takes_tails=True)
        self._bell = bell

    def wait(self, seconds: float) -> bool:
        """Whether a frame is there, or comes within that time. The bell is silenced before the last look."""
        if self.has_any():
            return True
        with contextlib.suppress(BlockingIOError):
            os.eventfd_read(self._bell)
        return self.has_any() or bool(select.select([self._bell], [], [], seconds)[0])


class RingPorts:
    """Made before the fork. Every worker has a ring of its own to every node, so none ever waits for another.
    An analyzer on another machine is reached by UDP."""

    def __init__(self, config: Config, folder: Path, workers_each: int, is_busy: bool = False) -> None:
        self._folder, self._offers = folder, dict[str, tuple[Bank, int, int]]()
        self._with_cells = {*config.probers} if is_busy else set()
        self.gateways: dict[str, Gateway] = {
            name: RingGateway(*self._offer(str(each.gateway), BUSY_PROBES if is_busy else PROBES), is_busy)
            for name, each in config.probers.items()
        }
        workers, self._banks = workers_each * len(config.probers), {}
        own = {split_address(str(each.gateway))[0] for each in config.probers.values()}
        self._far = {name: at for name, at in _destinations(config).items() if split_address(at)[0] not in own}
        for name, address in _destinations(config).items() - self._far.items():
            share = REPLY_SLOTS // workers_each if name in config.probers else COPY_SLOTS // workers
            slots = min(1 << (share - 1).bit_length(), MOST_IN_A_RING)
            pool_bytes = slots * BYTES_PER_SLOT * (1 + (name in self._with_cells))
            self._banks[name] = self._offer(address, Shape(workers, slots, pool_bytes))[0]
        shared_rings.warm_up()
        trains.warm_up()

    def _offer(self, address: str, shape: Shape) -> tuple[Bank, int]:
        (bank, file), bell = Bank.create(shape), os.eventfd(0, os.EFD_NONBLOCK | os.EFD_CLOEXEC)
        self._offers[address] = bank, file, bell
        return bank, bell

    def senders(self, worker: int) -> dict[str, Send]:
        by_udp: dict[str, Send] = {name: TrainSender(address).send for name, address in self._far.items()}
        by_ring = {name: CopyingSender(bank, worker, name in self._with_cells) for name, bank in self._banks.items()}
        return by_udp | {name: sender.send for name, sender in by_ring.items()}

    def open(self) -> None:
        """Listens for the nodes. Call it after the fork, so that their calls end with this process. Only its own user
        may call."""
        listener = socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET)
        os.fchmod(listener.fileno(), 0o600)
        with address_in(self._folder, RINGS_SOCKET) as address:
            Path(address).unlink(missing_ok=True)
            listener.bind(address)
        listener.listen(128)
        threading.Thread(target=self._accept, args=(listener,), name="rings", daemon=True).start()

    def _accept(self, listener: socket.socket) -> None:
        while True:
            threading.Thread(target=self._serve, args=(listener.accept()[0],), daemon=True).start()

    def _serve(self, call: socket.socket) -> None:
        with call, contextlib.suppress(OSError):
            if offer := self._offers.get(call.recv(GREETING_BYTES).decode(errors="replace")):
                socket.send_fds(call, [json.dumps(offer[0].shape).encode()], offer[1:])
                call.recv(1)  # until the node has gone
