"""A node's end of the lab's shared rings. The lab owns them, as a NIC would, and hands them out at a Unix socket.

Either may start first, and either may be started again. While there is no lab, nothing arrives and nothing can be sent.
"""

import json
import math
import os
import socket
import time
import weakref
from pathlib import Path

from hopsight.base.lab_socket import RINGS_SOCKET, address_in
from hopsight.wire.ring_sender import RingSender, SendingRing
from hopsight.wire.rings import Room, own_room
from hopsight.wire.shared_rings import Bank, Receiver, Shape
from hopsight.wire.trains import Packets, Refused, offsets_of

LOOK_S = 0.05  # chosen: how often a node looks whether the lab has come or gone
GREETING_BYTES = 256
SENDING_RINGS = 4  # chosen: that the lab has for each prober; one thread sends about 10 million probes a second


class Line:
    """Asks for the bank of one address, and never waits for the answer. The call stays open while the lab lives."""

    def __init__(self, folder: Path, address: str) -> None:
        self._folder, self._address, self._look_at = folder, address, -math.inf
        self._call: socket.socket | None = None
        self.bank: Bank | None = None
        self.bell, self.was_here_first = -1, False  # it has been without the lab since it began

    def has_changed(self) -> bool:
        if (now := time.monotonic()) < self._look_at:
            return False
        before, self._look_at = self.bank, now + LOOK_S
        try:
            self._look()
        except BlockingIOError:
            pass
        except OSError:
            self.close()
        return self.bank is not before

    def _look(self) -> None:
        if not self._call:
            self._call = socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET | socket.SOCK_NONBLOCK)
            with address_in(self._folder, RINGS_SOCKET) as address:
                if self._call.connect_ex(address):
                    raise ConnectionRefusedError
            self._call.send(self._address.encode())
        greeting, files, _, _ = socket.recv_fds(self._call, GREETING_BYTES, 2, socket.MSG_CMSG_CLOEXEC)
        if not greeting:
            raise ConnectionResetError
        self.bank, self.bell = Bank(files[0], Shape(*json.loads(greeting))), files[1]
        os.close(files[0])
        os.set_inheritable(self.bell, False)
        weakref.finalize(self.bank, os.close, self.bell)

    def close(self) -> None:
        if self._call:
            self._call.close()
        self._call, self.bank, self.was_here_first = None, None, True


class LabReceiver:
    def __init__(self, folder: Path, address: str, at_once: int) -> None:
        self._line, self._at_once = Line(folder, address), at_once
        self._receiver: Receiver | None = None
        self._overflows = self._seen = 0

    def receive(self) -> Packets | None:
        """The waiting packets: none that were sent to the process before this one, and all that a new lab sends."""
        if self._line.has_changed():
            self.overflows()
            self._receiver = Receiver(self._line.bank, self._at_once) if self._line.bank else None
            self._seen = 0
            if self._receiver and not self._line.was_here_first:
                self._receiver.skip_all()
                self._seen = self._receiver.overflows()
        return self._receiver.receive() if self._receiver else None

    def overflows(self) -> int:
        if self._receiver:
            before, self._seen = self._seen, self._receiver.overflows()
            self._overflows += abs(self._seen - before)  # the rings' counts wrap
        return self._overflows

    def close(self) -> None:
        self._line.close()


class LabSender:
    """Each of a prober's sending threads has its own `ring`."""

    def __init__(self, folder: Path, address: str, ring: int) -> None:
        self._line, self._ring, self._spare = Line(folder, address), ring, own_room(in_frames=True)
        self._sender: RingSender | None = None
        self.ring()

    def ring(self) -> SendingRing | None:
        """The ring to send on; None while there is no lab."""
        if (line := self._line).has_changed():
            self._sender = RingSender(line.bank, self._ring, line.bell) if line.bank else None
        return self._sender.ring if self._sender else None

    def room(self) -> Room:
        """Room to write probes in. If the ring has none, it is spare memory from which they cannot be sent."""
        self.ring()
        return (self._sender.room() if self._sender else None) or self._spare

    def send(self, packets: Packets) -> bool | Refused:
        return self._sender.send(packets) if self._sender else Refused(offsets_of(packets.trains))

    def close(self) -> None:
        self._line.close()
