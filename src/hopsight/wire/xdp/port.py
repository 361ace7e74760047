"""A node's AF_XDP sockets: one for each receive queue of each interface, all over one pool of frames."""

import ctypes
import errno
import fcntl
import math
import mmap
import os
import socket
import struct
from contextlib import ExitStack, suppress

import numpy as np

from hopsight.base.jit import hot, signed
from hopsight.base.memory import acquire, expect, release
from hopsight.wire.bpf import checked, libc
from hopsight.wire.erspan import ETHERNET_BYTES
from hopsight.wire.octets import raw32
from hopsight.wire.pacing import read_clock
from hopsight.wire.rings import CHUNK_BYTES, CONTINUED, DESCRIPTOR, STAMP_S, WRAP, age_of, stamp_of
from hopsight.wire.tap import interface_index
from hopsight.wire.trains import TRAIN, Packets
from hopsight.wire.xdp.program import Wanted, attach

AF_XDP, SOL_XDP = 44, 283
MMAP_OFFSETS, RX, TX, UMEM, FILL, COMPLETION, STATISTICS, OPTIONS, TX_BUDGET = range(1, 10)
MAPPED_AT = {RX: 0, TX: 0x8000_0000, FILL: 0x1_0000_0000, COMPLETION: 0x1_8000_0000}  # in the order of their offsets
SHARED_UMEM, IN_PARTS, ZERO_COPY = 1, 16, 1
SIOCETHTOOL, GET_CHANNELS, MAP_FIXED = 0x8946, 0x3C, 0x10
FRAMES = 1 << 18  # derived: 60 ms of a busy prober's replies. They lock 512 MB of memory
MOST_QUEUES = 64  # derived: each then has 4,096 frames, as many as a NIC's own ring
SEND_SLOTS = 1 << 16  # derived: more descriptors than two lots have
READ_AHEAD, ORDER_S = 8, 0.001  # frames; a queue's may come before another's that are at most so much older

libc.mmap.restype = ctypes.c_ssize_t
libc.mmap.argtypes = [ctypes.c_void_p, ctypes.c_size_t, ctypes.c_int, ctypes.c_int, ctypes.c_int, ctypes.c_int64]


def _slot_of(kind: int) -> np.dtype:
    return DESCRIPTOR if kind in (RX, TX) else np.dtype(np.int64)


def parts_of(rows: np.ndarray, kind: int, offsets: tuple[int, ...], slots: int) -> tuple[np.ndarray, ...]:
    """The producers, consumers and slots of rings that have a row of bytes each."""
    (producer, consumer, first), slot = offsets, _slot_of(kind)
    indexes = (rows[:, at : at + 4].view(np.uint32) for at in (producer, consumer))
    return *indexes, rows[:, first : first + slots * slot.itemsize].view(slot)


class Rings:
    """One kind of ring of several sockets, side by side, so that one loop can serve them all."""

    def __init__(self, kind: int, sockets: int, slots: int) -> None:
        with socket.socket(AF_XDP, socket.SOCK_RAW) as any_socket:
            layouts = any_socket.getsockopt(SOL_XDP, MMAP_OFFSETS, 128)
        offsets = struct.unpack_from("3Q", layouts, 32 * list(MAPPED_AT).index(kind))
        pages = math.ceil((offsets[2] + slots * _slot_of(kind).itemsize) / mmap.PAGESIZE)
        self._kind, self._bytes = kind, pages * mmap.PAGESIZE
        # With a single row the arrays would be of another type to Numba, so there is one to spare.
        self._area = np.frombuffer(mmap.mmap(-1, (sockets + 1) * self._bytes, mmap.MAP_PRIVATE), np.uint8)
        self.parts = parts_of(self._area.reshape(sockets + 1, -1), kind, offsets, slots)
        self.producers, self.consumers, self.slots = self.parts

    def add(self, number: int, line: socket.socket) -> None:
        line.setsockopt(SOL_XDP, self._kind, self.slots.shape[1])
        self._map(number, mmap.MAP_SHARED, line.fileno(), MAPPED_AT[self._kind])

    def remove(self, number: int) -> None:
        """Unmaps one socket's ring. A socket lives for as long as any of its rings is mapped."""
        self._map(number, mmap.MAP_PRIVATE | mmap.MAP_ANONYMOUS, -1, 0)

    def _map(self, number: int, flags: int, file: int, offset: int) -> None:
        at, access = self._area.ctypes.data + number * self._bytes, mmap.PROT_READ | mmap.PROT_WRITE
        checked(libc.mmap(at, self._bytes, access, flags | MAP_FIXED, file, offset), "mmap")


def queues_of(interface: str) -> int:
    channels = np.array([GET_CHANNELS] + [0] * 8, np.uint32)
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as any_socket, suppress(OSError):
        fcntl.ioctl(any_socket, SIOCETHTOOL, struct.pack("16sP16x", interface.encode(), channels.ctypes.data))
    return max(1, int(channels[5] + channels[8]))  # those that only receive, and those that also send


def is_zero_copy(line: socket.socket) -> bool:
    return bool(line.getsockopt(SOL_XDP, OPTIONS) & ZERO_COPY)


class XdpPort:
    """The sockets and their pool, which are zero-copy if the drivers can be. `data` starts with `send_bytes` for any
    senders. Raises OSError, and leaves nothing behind, where AF_XDP cannot be had."""

    def __init__(self, interfaces: list[str], wanted: Wanted, at_once: int, send_bytes: int = 0) -> None:
        self.queues = [(name, queue) for name in interfaces for queue in range(queues_of(name))]
        if len(self.queues) > MOST_QUEUES:
            raise OSError(errno.E2BIG, f"over {MOST_QUEUES} receive queues in all; `ethtool -L` sets fewer")
        each = FRAMES >> (len(self.queues) - 1).bit_length()
        memory = mmap.mmap(-1, send_bytes + (len(self.queues) * each + 1) * CHUNK_BYTES, mmap.MAP_PRIVATE)
        with suppress(OSError):  # a kernel may have no huge pages
            memory.madvise(mmap.MADV_HUGEPAGE)
        self.data, self._sockets = np.frombuffer(memory, np.uint8), list[socket.socket]()
        self._received, self._empty = (Rings(kind, len(self.queues), each) for kind in (RX, FILL))
        self.completed = Rings(COMPLETION, len(self.queues), SEND_SLOTS if send_bytes else 1)
        with ExitStack() as opened:
            for number in range(len(self.queues)):
                self._open_queue(number, send_bytes + CHUNK_BYTES * (number * each + np.arange(each)), opened)
            for name in interfaces:
                own = [line for line, (on, _) in zip(self._sockets, self.queues, strict=True) if on == name]
                opened.callback(os.close, attach(interface_index(name), wanted, own, is_zero_copy(own[0])))
            self._opened = opened.pop_all()
        self.is_zero_copy = is_zero_copy(self._sockets[0])
        self._trains, self._lent = np.zeros(at_once, TRAIN), np.zeros(len(self.queues), np.int64)
        self._timespec, self._unread = np.zeros(2, np.int64), np.zeros(1, np.int64)

    def _open_queue(self, number: int, frames: np.ndarray, opened: ExitStack) -> None:
        self._sockets.append(line := opened.enter_context(socket.socket(AF_XDP, socket.SOCK_RAW)))
        if not number:
            pool_bytes = len(self.data) - CHUNK_BYTES  # parsers may read a little beyond a packet
            pool = struct.pack("QQIIII", self.data.ctypes.data, pool_bytes, CHUNK_BYTES, 0, 0, 0)
            checked(libc.setsockopt(line.fileno(), SOL_XDP, UMEM, pool, len(pool)), "locking its frames in memory")
        for rings in (self._received, self._empty, self.completed):
            rings.add(number, line)
            opened.callback(rings.remove, number)
        self._empty.slots[number], self._empty.producers[number] = frames, len(frames)
        self.bind(line, number)

    def bind(self, line: socket.socket, number: int) -> None:
        """Binds a socket to the queue of that number. A queue's first socket shares the pool, and any other shares its
        rings too."""
        (name, queue), first = self.queues[number], self._sockets[0 if line is self._sockets[number] else number]
        flags = IN_PARTS if line is first else SHARED_UMEM
        address = struct.pack("HHIII", AF_XDP, flags, interface_index(name), queue, first.fileno())
        checked(libc.bind(line.fileno(), address, len(address)), f"queue {queue} of {name}")

    def receive(self) -> Packets | None:
        """Returns some of the waiting packets, oldest first, as trains of one. They are valid until the next call."""
        filled = list_frames(
            *self._received.parts, *self._empty.parts, self.data, self._lent, self._unread, self._timespec, self._trains
        )
        return Packets(self.data, self._trains[:filled]) if filled else None

    def overflows(self) -> int:
        """What found no frame, or no room in its ring. Without a copy, the NIC drops those and says only that it had
        run out of frames."""
        counts = [struct.unpack("6Q", line.getsockopt(SOL_XDP, STATISTICS, 48)) for line in self._sockets]
        dropped, _, _, ring_full, no_frame, _ = map(sum, zip(*counts, strict=True))
        return dropped + ring_full + no_frame * self.is_zero_copy + self._unread.item()

    def close(self) -> None:
        self._opened.close()


@hot
def list_frames(producers, consumers, slots, refilled, _, empty, data, lent, unread, timespec, trains):
    """Gives back the frames that were `lent`, and lists more. A frame's first word is its stamp.
    Each pass takes from every ring what is not much younger than the oldest that the pass before left."""
    mask, filled = slots.shape[1] - 1, 0
    for ring in range(len(lent)):
        first, place = signed(consumers[ring, 0]), signed(refilled[ring, 0])
        for number in range(lent[ring]):
            empty[ring, place + number & mask] = slots[ring, first + number & mask]["address"] & -CHUNK_BYTES
        if lent[ring]:
            release(consumers[ring], 0, first + lent[ring])
            release(refilled[ring], 0, place + lent[ring])
        lent[ring] = 0
    now, least_age = read_clock(timespec), 1 << 31
    while filled < len(trains) and least_age >= 0:
        oldest = -1
        for ring in range(len(lent)):
            index = signed(consumers[ring, 0]) + lent[ring]
            for _ in range(min(acquire(producers[ring], 0) - index & WRAP, len(trains) - filled)):
                slot = slots[ring, index & mask]
                frame, length = slot["address"], signed(slot["length"])
                expect(data, slots[ring, index + READ_AHEAD & mask]["address"])
                is_whole = not slot["options"] & CONTINUED and ETHERNET_BYTES <= length <= len(data) - frame
                age = max(age_of(raw32(data, frame), stamp_of(now)), 0) if is_whole and frame >= 0 else -1
                if 0 <= age < least_age:
                    oldest = max(oldest, age)
                    break
                if age < 0:
                    unread[0] += 1
                else:
                    train, filled = trains[filled], filled + 1
                    train["offset"], train["size"], train["count"] = frame + ETHERNET_BYTES, length - ETHERNET_BYTES, 1
                    train["arrived_at"] = now - age * STAMP_S
                index, lent[ring] = index + 1, lent[ring] + 1
        least_age = max(oldest - int(ORDER_S / STAMP_S), min(oldest, 0))
    return filled
