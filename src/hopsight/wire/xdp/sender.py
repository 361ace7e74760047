"""Sends a prober's frames out of its uplinks from where the writer left them."""

import errno
import socket
import time
from contextlib import suppress

import numpy as np
import structlog

from hopsight.base.jit import hot, signed
from hopsight.base.memory import release
from hopsight.wire.bpf import checked, libc
from hopsight.wire.erspan import ETHERNET_BYTES
from hopsight.wire.rings import CONTINUED, WRAP, Lots, Room, describe, own_room
from hopsight.wire.trains import Packets, Refused, offsets_of, stride_of
from hopsight.wire.uplinks import Uplink, UplinkSender, choose_uplink
from hopsight.wire.xdp.port import AF_XDP, SEND_SLOTS, SOL_XDP, TX, TX_BUDGET, Rings, XdpPort

POOL_BYTES = 32 << 20  # chosen: 42 lots, since a NIC may be slow to say that it has finished with one
FRAMES_A_CALL = 128  # measured: a veth's own ring holds 256
STUCK_S = 0.05  # chosen: an interface that takes no frame for so long is taken to have stopped

log = structlog.get_logger()


class XdpSender:
    """One thread's sender, on queue `thread` of each uplink. A frame that an interface drops or does not take is
    `Refused`. If a socket cannot be opened again, as when its interface was removed, it goes on with packet sockets."""

    def __init__(self, port: XdpPort, uplinks: list[Uplink], thread: int) -> None:
        self._port, self._plain, self._spare = port, UplinkSender(uplinks), own_room()
        names = list(dict.fromkeys(uplink.interface for uplink in uplinks))
        self._queues = [port.queues.index((name, thread)) for name in names]
        self._ring_of = np.array([names.index(uplink.interface) for uplink in uplinks])
        self._macs = np.array([(uplink.switch_mac, _mac_of(uplink.interface)) for uplink in uplinks])
        self._rings, self._sockets = Rings(TX, len(names), SEND_SLOTS), dict[int, socket.socket]()
        self._sent, self._finished = np.zeros((2, len(names)), np.int64)
        pool = range(thread * POOL_BYTES, (thread + 1) * POOL_BYTES)
        self._lots: Lots | None = Lots(port.data, pool, len(names))
        self._tails_at, self.keep_off = pool.start, self._plain.keep_off
        self._reopen()

    def _open(self, ring: int) -> None:
        self._sockets[ring] = line = socket.socket(AF_XDP, socket.SOCK_RAW)
        self._rings.add(ring, line)
        with suppress(OSError):  # before Linux 6.17 a call sends 32
            line.setsockopt(SOL_XDP, TX_BUDGET, FRAMES_A_CALL)
        self._port.bind(line, self._queues[ring])

    def _close(self, ring: int) -> None:
        """Closes one uplink's socket. What is left in its ring must not go out later, when its batch may have been
        sealed."""
        self._rings.remove(ring)
        self._sockets.pop(ring).close()

    def room(self) -> Room:
        """Room to write probes in. If the pool has none, they go whole, by a packet socket."""
        producers, consumers, _ = self._port.completed.parts
        done = producers[self._queues, 0]
        self._finished = np.minimum(self._finished + (done - consumers[self._queues, 0]), self._sent)
        consumers[self._queues, 0] = done
        return (self._lots.take(self._finished.tolist()) if self._lots else None) or self._spare

    def send(self, packets: Packets) -> bool | Refused:
        """Sends each train at its time, and blocks until then."""
        if not self._lots or packets.data is not self._port.data:
            return self._plain.send(packets)
        refused, times = list[int](), packets.trains["arrived_at"]
        for trains in np.split(packets.trains, 1 + np.flatnonzero(np.diff(times))):
            time.sleep(max(0.0, trains["arrived_at"][0] - time.monotonic()))
            is_open, now = self._reopen(), time.monotonic()
            may_go, trains["arrived_at"] = is_open and now <= packets.send_by, now
            refused += self._send_now(trains, packets.send_by) if may_go else offsets_of(trains)
        if self._lots:
            self._lots.hold(self._sent.tolist())
        return Refused(refused) if refused else True

    def _reopen(self) -> bool:
        try:
            for ring in set(range(len(self._queues))) - self._sockets.keys() if self._lots else ():
                self._open(ring)
        except OSError as error:
            log.warning("sending by packet sockets from now on", why=error.strerror)
            self._lots = None
        return self._lots is not None

    def _send_now(self, trains: np.ndarray, send_by: float) -> list[int]:
        producers, _, slots = self._rings.parts
        before = producers[:-1, 0].copy()
        describe_all(
            self._port.data, trains, *self._plain.choices(), self._ring_of, self._macs, self._tails_at, producers, slots
        )
        added = producers[:-1, 0] - before
        self._sent += added
        return [offset for ring in np.flatnonzero(added).tolist() for offset in self._hand_over(ring, send_by)]

    def _hand_over(self, ring: int, send_by: float) -> list[int]:
        """Returns once the interface has taken every frame, or will not: with the offsets of those that did not go."""
        producers, consumers, _ = self._rings.parts
        end, refused, file = producers.item(ring, 0), list[int](), self._sockets[ring].fileno()
        taken, stuck_at = consumers.item(ring, 0), time.monotonic() + STUCK_S
        while taken != end:
            failure = _kick(file) if (asked_at := time.monotonic()) <= send_by else errno.ETIME
            before, taken = taken, consumers.item(ring, 0)
            if taken != before:
                stuck_at = time.monotonic() + STUCK_S
                refused += self._offsets(ring, before, taken)[-1:] if failure == errno.EBUSY else []
            elif failure not in (0, errno.EAGAIN, errno.EBUSY) or asked_at > stuck_at:
                self._sent[ring] -= end - taken & WRAP
                refused += self._offsets(ring, taken, end)
                self._close(ring)
                break
        return refused

    def _offsets(self, ring: int, first: int, end: int) -> list[int]:
        """The offsets of the packets that those descriptors are part of. A call may have stopped between a head and its
        tail."""
        ring_slots = self._rings.slots[ring]
        first -= ring_slots["options"].item(first - 1 & SEND_SLOTS - 1) & CONTINUED
        slots = ring_slots.take(first + np.arange(end - first & WRAP), mode="wrap")
        is_head = np.append(True, slots["options"][:-1] & CONTINUED == 0)
        return (slots["address"][is_head] + ETHERNET_BYTES).tolist()  # type: ignore[no-any-return]

    def close(self) -> None:
        for ring in list(self._sockets):
            self._close(ring)
        self._plain.close()


def _kick(file: int) -> int:
    """Returns the error, if any. EBUSY says that the interface dropped the last frame that it was given."""
    try:
        checked(libc.send(file, None, 0, socket.MSG_DONTWAIT), "send")
    except OSError as error:
        return error.errno or 0
    return 0


def _mac_of(interface: str) -> int:
    with socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM, 0) as line:
        line.bind((interface, 0))
        return int.from_bytes(line.getsockname()[4][:6])


@hot
def describe_all(data, trains, neighbours, by_bucket, barred, ring_of, macs, tails_at, producers, slots):
    """Puts each packet on the ring of its uplink. The rings are empty, and each has room for a whole lot."""
    for train in trains:
        tail = signed(train["tail"])
        for packet in range(train["count"]):
            at = train["offset"] + packet * stride_of(train)
            uplink = choose_uplink(data, at, neighbours, by_bucket, barred)
            ring, ends = ring_of[uplink], (macs[uplink, 0], macs[uplink, 1])
            index = describe(
                slots[ring], signed(producers[ring, 0]), data, at, train["size"] - tail, tail, tails_at, ends, 0, 0
            )
            release(producers[ring], 0, index)
