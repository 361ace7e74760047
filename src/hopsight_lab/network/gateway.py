"""The sockets on which the lab takes a prober's packets. Without privilege one is too small, so several share a port.

What overflowed here would look like the prober's own loss.
"""

import heapq
import math
import socket
import struct
import time

from hopsight.wire.spool import Spool, share_port
from hopsight.wire.trains import SO_TIMESTAMPNS, TrainReceiver

CONTROL_BYTES = 64  # a train's stamp, and the size of its packets


def with_shared_room(address: str, buffer_bytes: int, slots: int) -> "TrainReceiver | SharedSpool":
    """Opens a port as `spool.with_room` does, for several workers."""
    receivers = share_port(address, buffer_bytes, 1)  # each is read one train at a time
    if len(receivers) > 1:
        return SharedSpool(receivers, slots)
    receivers[0].close()
    return TrainReceiver(address, buffer_bytes, slots)


class SharedSpool(Spool):
    """A spool for workers that take turns. It leaves in the kernel whatever it does not return, so the next one goes on
    in order. That takes two system calls for each train, which is too slow for a busy prober."""

    def __init__(self, receivers: list[TrainReceiver], slots: int) -> None:
        super().__init__(receivers, slots + 1)  # the last message may be two trains
        self._by_number = {receiver.fileno(): receiver for receiver in receivers}
        self._complete_until = math.inf

    def _empty_sockets(self) -> None:
        until_ns = time.time_ns()  # a socket that is empty now may get a train before any that is stamped later
        heads = sorted((self._next_stamp_ns(number), number) for number, _ in self._any.poll(0))
        while heads and heads[0][0] < math.inf and len(self._waiting) < self._slots - 1:
            stamp_ns, number = heads[0]
            if self._waiting and stamp_ns > until_ns:
                return
            if packets := self._by_number[number].receive():
                self._waiting += self._copies_of(packets)
            heapq.heapreplace(heads, (self._next_stamp_ns(number), number))

    def _next_stamp_ns(self, number: int) -> float:
        """When the first train in that socket arrived, by the wall clock; infinite if it has none."""
        try:
            _, control, _, _ = self._by_number[number].socket.recvmsg(
                0, CONTROL_BYTES, socket.MSG_PEEK | socket.MSG_DONTWAIT
            )
        except BlockingIOError:
            return math.inf
        seconds, nanoseconds = next(struct.unpack("qq", data) for _, kind, data in control if kind == SO_TIMESTAMPNS)
        return int(seconds * 10**9 + nanoseconds)
