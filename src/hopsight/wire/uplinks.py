"""Sends IP packets out of a prober's network interfaces, straight to the switch on each. It needs CAP_NET_RAW.

The machine's routing table is not asked: a route's first layer has to reach the very switch that it names.
"""

import contextlib
import fcntl
import math
import socket
import struct
import time
from typing import NamedTuple

import numpy as np

from hopsight.base.jit import hot, signed, step
from hopsight.wire.layout import IPV4, IPV6, LOW_32, destination_of, is_ipv6
from hopsight.wire.octets import get8, get32, mix
from hopsight.wire.pacing import send_on_time
from hopsight.wire.tap import interface_index
from hopsight.wire.trains import SEND_BATCH, TRAIN, Packets, Refused, message_table

SIOCGIFFLAGS, IFF_RUNNING = 0x8913, 0x40
LINK_CHECK_S, BUCKETS = 0.25, 4096
REDRAWS = 3  # chosen: so that a barred uplink's flows are spread over the others, before each is tried in turn
SOCKADDR_LL = struct.Struct("=H2siHBB8s")
SOCKADDR_BYTES = SOCKADDR_LL.size
LINK_BYTES = 2 * SOCKADDR_BYTES  # an uplink has an address for each family


class Uplink(NamedTuple):
    interface: str
    switch_address: int
    switch_mac: int
    switch_ipv6: int = -1  # the check of its address, as in `layout.address_number`


@step
def _is_barred(barred, destination, uplink):
    key = destination * BUCKETS + uplink
    return barred[min(np.searchsorted(barred, key), len(barred) - 1)] == key


@step
def _read_flow(layout, data, at):
    """The check of its destination, whether it is a layer, and its ports if not."""
    layered = get8(data, at + layout.protocol_at) == layout.tunnel
    return destination_of(layout, data, at) & LOW_32, layered, 0 if layered else get32(data, at + layout.header_bytes)


@step
def choose_uplink(data, at, neighbours, by_bucket, barred):
    """`neighbours` has each uplink's switch in IPv4, and then each in IPv6."""
    destination, layered, ports = _read_flow(IPV6, data, at) if is_ipv6(data, at) else _read_flow(IPV4, data, at)
    bucket, uplinks = mix(destination << 31 ^ ports) % len(by_bucket), len(neighbours) >> 1
    for attempt in range(REDRAWS + uplinks if len(barred) and not layered else 0):
        if not _is_barred(barred, destination, by_bucket[bucket]):
            break
        bucket = (mix(bucket + attempt) if attempt < REDRAWS else bucket + 1) % len(by_bucket)
    uplink = by_bucket[bucket]
    for candidate in range(uplinks if layered else 0):
        if neighbours[candidate + uplinks * is_ipv6(data, at)] == destination:
            uplink = candidate
    return uplink


@hot
def _address(
    data, trains, train, done, base, neighbours, by_bucket, barred, link_addresses, messages, vectors, of_train
):
    """Fills a message for each packet from number `done` of `train` on. Returns how many, and where to go on."""
    filled = 0
    while train < len(trains) and filled < len(messages):
        if done == trains[train]["count"]:
            train, done = train + 1, 0
            continue
        size = signed(trains[train]["size"])
        at = trains[train]["offset"] + done * size
        uplink = choose_uplink(data, at, neighbours, by_bucket, barred)
        messages[filled, 0] = link_addresses[uplink] + SOCKADDR_BYTES * is_ipv6(data, at)
        vectors[filled, 0], vectors[filled, 1] = base + at, size
        of_train[filled], filled, done = train, filled + 1, done + 1
    return filled, train, done


class UplinkSender:
    """A flow keeps to one uplink, so that its probes share a path. A link that is down is left out."""

    def __init__(self, uplinks: list[Uplink]) -> None:
        self.socket = socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM, 0)
        self.socket.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 4 << 20)
        self._uplinks, self._checked_at, self._barred = uplinks, -math.inf, np.zeros(0, np.int64)
        self._links = bytearray(b"".join(map(_link_address, uplinks)))
        self._link_addresses = np.frombuffer(self._links, np.uint8).ctypes.data + LINK_BYTES * np.arange(len(uplinks))
        self._messages, self._vectors, _ = message_table(SEND_BATCH)
        self._of_train, self._timespec = np.zeros(SEND_BATCH, np.int64), np.zeros(2, np.int64)
        self._messages[:, 1], self._messages[:, 4] = SOCKADDR_LL.size, 0

    def send(self, packets: Packets) -> bool | Refused:
        """Whether the kernel took them all. It blocks until each train's time."""
        choices, train, done, refused = self.choices(), 0, 0, list[int]()
        while train < len(packets.trains):
            filled, train, done = _address(
                packets.data, packets.trains, train, done, packets.data.ctypes.data, *choices,
                self._link_addresses, self._messages, self._vectors, self._of_train,
            )  # fmt: skip
            sent, file = 0, self.socket.fileno()
            while sent < filled:
                sent = send_on_time(
                    file, self._messages, packets.trains, self._of_train, sent, filled, packets.send_by, self._timespec
                )
                if sent < filled:
                    refused.append(self._vectors.item(sent, 0) - packets.data.ctypes.data)
                sent += 1
        return Refused(refused) if refused else True

    def keep_off(self, addresses: list[np.ndarray]) -> None:
        """For each uplink, the checks of the hosts' addresses whose probes take it only if no other is up."""
        keys = [own.astype(np.int64) * BUCKETS + uplink for uplink, own in enumerate(addresses)]
        self._barred = np.sort(np.concatenate(keys))

    def choices(self) -> tuple[np.ndarray, np.ndarray, np.ndarray]:
        """The tables for `choose_uplink`."""
        if time.monotonic() - self._checked_at > LINK_CHECK_S:
            self._check_links()
        return self._neighbours, self._by_bucket, self._barred

    def _check_links(self) -> None:
        """Notes which uplinks are running. Only the flows of a link that went down move."""
        running = np.array([self._is_running(uplink.interface) for uplink in self._uplinks])
        for at in np.flatnonzero(running).tolist():  # one that was made again has a new index
            with contextlib.suppress(OSError):
                self._links[LINK_BYTES * at : LINK_BYTES * (at + 1)] = _link_address(self._uplinks[at])
        usable = np.flatnonzero(running | ~running.any())
        lap, usual = np.divmod(np.arange(BUCKETS), len(running))
        self._by_bucket = np.where(running[usual], usual, usable[lap % len(usable)])
        by_family = np.array([(uplink.switch_address, uplink.switch_ipv6) for uplink in self._uplinks]).T
        self._neighbours = np.where(running, by_family, -1).ravel()
        self._checked_at = time.monotonic()

    def _is_running(self, interface: str) -> bool:
        try:
            answer = fcntl.ioctl(self.socket, SIOCGIFFLAGS, struct.pack("16s24x", interface.encode()))
        except OSError:  # it was unplugged
            return False
        return bool(struct.unpack_from("H", answer, 16)[0] & IFF_RUNNING)

    def close(self) -> None:
        self.socket.close()


def _link_address(uplink: Uplink) -> bytes:
    index, mac = interface_index(uplink.interface), uplink.switch_mac.to_bytes(6)
    types = (layout.ether_type.to_bytes(2) for layout in (IPV4, IPV6))
    return b"".join(SOCKADDR_LL.pack(socket.AF_PACKET, ether_type, index, 0, 0, 6, mac) for ether_type in types)


def warm_up() -> None:
    """Compiles this file's loop."""
    none, (messages, vectors, _) = np.zeros(0, np.int64), message_table(1)
    _address(
        np.zeros(0, np.uint8),
        np.zeros(0, TRAIN),
        0,
        0,
        0,
        none,
        none,
        none,
        none,
        messages,
        vectors,
        np.zeros(1, np.int64),
    )
