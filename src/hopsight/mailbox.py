"""The post between nodes, over ZeroMQ.

Every letter carries the sender's clock reading and echoes the last one it had from the receiver. A receiver
so tells a letter's age by its own clock alone, drops what sat in a buffer through a pause or a partition, and
calls a peer live only while letters pass both ways. A prober or a localizer is of no use without the ledger, so a
node that can reach the ledger does not count one that says it cannot.

Every connection is under CURVE, so only a holder of the cluster's secret can send, read, change or replay a message.
"""

import time
from collections import Counter, deque
from dataclasses import dataclass

import msgpack
import numpy as np
import zmq

from hopsight.config import Config, Service
from hopsight.letters import MALFORMED, decode, encode
from hopsight.messages import ANALYZER, LOCALIZER, PROBER
from hopsight.security.curve import Curve

HEARTBEAT_S, LIVE_S, STALE_S = 0.25, 1.2, 3.0
QUEUE_LETTERS, MAX_LETTER_BYTES = 1000, 64 << 20
STRANDED_S, IN_TOUCH_S, STEADY_S = 2.5, 1.5, 3.0


def configured_mailboxes(config: Config) -> dict[str, Service]:
    found = {f"{PROBER}/{name}": prober.mailbox for name, prober in config.probers.items()}
    for name, analyzer in config.analyzers.items():
        found |= {f"{ANALYZER}/{name}": analyzer.mailbox, f"{LOCALIZER}/{name}": analyzer.localizer}
    return found


@dataclass
class LedgerContact:
    """When the ledger fails for all, nobody is `steady` by the time that anybody is `stranded`, so no work moves."""

    answered_at: float = -np.inf
    failed_at: float = -np.inf

    def stranded(self, now: float) -> bool:
        return self.failed_at > self.answered_at and now - self.answered_at > STRANDED_S

    def steady(self, now: float) -> bool:
        return now - self.answered_at < IN_TOUCH_S and now - self.failed_at > STEADY_S


@dataclass
class Peer:
    address: str
    socket: zmq.Socket
    stamp: float = 0.0  # its clock, as last heard
    echo: float = -np.inf  # our clock, as it last heard it
    written_at: float = 0.0
    stranded: bool = False
    refusing: bool = False  # a killed process's connections close at once, long before its silence would show


class Mailbox:
    def __init__(self, config: Config, role: str, name: str, topology: int = 0) -> None:
        """Letters name switches by number, so they pass only between nodes with the same `topology` fingerprint."""
        self.name, self.label, self._topology = name, f"{role}/{name}", topology
        self.counters: Counter[str] = Counter()
        self.ledger = LedgerContact()
        self._context = zmq.Context()
        self._context.setsockopt(zmq.LINGER, 0)
        self._peers: dict[str, Peer] = {}
        self._own: deque[tuple[str, tuple]] = deque(maxlen=QUEUE_LETTERS)
        self._live: dict[str, list[str]] = {}
        self._beat_at = 0.0
        services = configured_mailboxes(config)
        self.address = services[self.label].reach
        self.inbox = self._context.socket(zmq.PULL)
        self.inbox.setsockopt(zmq.MAXMSGSIZE, MAX_LETTER_BYTES)
        self._curve = Curve(self._context, config.secret())
        self._curve.protect_inbox(self.inbox, self.label)
        self.inbox.bind(f"tcp://{services[self.label].listen}")
        self._configured = {label: service.reach for label, service in services.items()}
        self.meet({})

    def meet(self, registered: dict[str, str]) -> None:
        """Connects to machines that joined, or moved, after this one read its configuration."""
        for label, address in (self._configured | registered).items():
            known = self._peers.get(label)
            if label == self.label or (known and known.address == address):
                continue
            if known:
                known.socket.close()
            socket = self._context.socket(zmq.PUSH)
            socket.setsockopt(zmq.SNDHWM, QUEUE_LETTERS)
            socket.setsockopt(zmq.IMMEDIATE, 1)
            # After a partition, TCP's own retries could keep a healed link silent for a long time.
            socket.setsockopt(zmq.HEARTBEAT_IVL, 2000)
            socket.setsockopt(zmq.HEARTBEAT_TIMEOUT, 3000)
            socket.setsockopt(zmq.CONNECT_TIMEOUT, 1000)
            socket.setsockopt(zmq.HANDSHAKE_IVL, 2000)
            self._curve.protect_sender(socket, label)
            socket.connect(f"tcp://{address}")
            self._peers[label] = Peer(address, socket)

    def live(self, role: str) -> list[str]:
        return self._live.get(role, [])

    def send(self, role: str, name: str, message: tuple) -> None:
        label = f"{role}/{name}"
        if label == self.label:
            self._own.append((name, message))
        elif label in self._peers:
            self._write(self._peers[label], encode(message))

    def _write(self, peer: Peer, body: bytes) -> None:
        peer.written_at = time.monotonic()
        stranded = self.ledger.stranded(peer.written_at) and not self.label.startswith(ANALYZER)  # it has a standby
        header = msgpack.packb([self.label, peer.written_at, peer.stamp, self._topology, stranded])
        try:
            peer.socket.send(b"".join((bytes([len(header)]), header, body)), zmq.NOBLOCK)
            peer.refusing = False
        except zmq.Again:
            self.counters["letters_dropped"] += bool(body)
            self._beat_at, peer.refusing = self._beat_at * peer.refusing, True

    def collect(self) -> list[tuple[str, tuple]]:
        """The letters waiting, each with its sender's name. Also keeps the heartbeats going."""
        letters = [self._own.popleft() for _ in range(len(self._own))]
        while len(letters) < QUEUE_LETTERS and self.inbox.getsockopt(zmq.EVENTS):
            if letter := self._open(self.inbox.recv()):
                letters.append(letter)
        if (now := time.monotonic()) >= self._beat_at:
            self._beat(now)
        return letters

    def _open(self, letter: bytes) -> tuple[str, tuple] | None:
        body = 1 + int.from_bytes(letter[:1])
        try:
            label, stamp, echo, topology, stranded = msgpack.unpackb(letter[1:body])
        except MALFORMED:
            self.counters["letters_malformed"] += 1
            return None
        if topology != self._topology:
            self.counters["letters_from_another_topology"] += 1
            return None
        if not (peer := self._peers.get(label)):
            return None
        # An earlier connection may still deliver old heartbeats. A clock truly goes back only if its machine restarts.
        if stamp > peer.stamp or time.monotonic() - peer.echo > LIVE_S:
            peer.stamp = stamp
        if not 0 <= time.monotonic() - echo <= STALE_S:
            self.counters["letters_stale"] += len(letter) > body
            return None
        peer.echo, peer.stranded = max(peer.echo, echo), stranded
        if label.startswith(LOCALIZER) and self._passed_over(peer, time.monotonic()):
            return None  # it may still take itself to be in charge
        try:
            return (label.partition("/")[2], decode(memoryview(letter)[body:])) if len(letter) > body else None
        except MALFORMED:
            self.counters["letters_malformed"] += 1
            return None

    def _passed_over(self, peer: Peer, now: float) -> bool:
        return peer.stranded and self.ledger.steady(now)

    def _beat(self, now: float) -> None:
        self._beat_at, self._live = now + HEARTBEAT_S / 4, {}
        self.counters["callers_refused"] += self._curve.answer_door()
        for label in sorted([self.label, *self._peers]):
            peer = self._peers.get(label)
            if peer and now - peer.written_at >= HEARTBEAT_S:
                self._write(peer, b"")
            if not peer or (now - peer.echo <= LIVE_S and not peer.refusing and not self._passed_over(peer, now)):
                role, _, name = label.partition("/")
                self._live.setdefault(role, []).append(name)

    def close(self) -> None:
        self._context.destroy()
