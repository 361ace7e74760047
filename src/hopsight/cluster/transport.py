"""The messages between nodes, over ZeroMQ. hopsight.cluster.liveness says which to believe, and which peers are live.

Every connection is under CURVE, so only a holder of the cluster's secret can send, read, change or replay a message.
"""

import math
import time
from collections import Counter, deque
from dataclasses import dataclass
from typing import NamedTuple

import msgpack
import zmq

from hopsight.base.config import Config, Service
from hopsight.base.inputs import BadInput
from hopsight.cluster.detours import Detoured, Detours
from hopsight.cluster.dialect import Interpreter, Unknown
from hopsight.cluster.encoding import DIALECT, MALFORMED, decode, encode
from hopsight.cluster.liveness import LIVE_S, Header, Liveness
from hopsight.cluster.messages import ANALYZER, LOCALIZER, PROBER, aged
from hopsight.security.curve import Curve

# Nodes of two versions ignore each other. New fields and kinds need none (dialect.py), nor more at a header's end.
WIRE_VERSION = 1
QUEUE_MESSAGES, HANDSHAKE_MS = 1000, 2000
# ZeroMQ takes in a whole frame before it knows who is calling, so a long message goes in many short ones.
PART_BYTES = 64 << 10
MAX_FRAME_BYTES = PART_BYTES + 64  # CURVE adds 33
AT_ONCE, MORE_FOLLOWS = int(zmq.NOBLOCK), int(zmq.SNDMORE)  # as enums they are slow


def configured_transports(config: Config) -> dict[str, Service]:
    found = {f"{PROBER}/{name}": prober.mailbox for name, prober in config.probers.items()}
    found |= {f"{ANALYZER}/{name}": analyzer.mailbox for name, analyzer in config.analyzers.items()}
    return found | {f"{LOCALIZER}/{name}": service for name, service in config.localizers.items()}


def _send_in_parts(socket: zmq.Socket, head: bytes, body: bytes) -> None:
    """ZeroMQ delivers all of the parts, or none."""
    if len(head) + len(body) <= PART_BYTES:
        socket.send(head + body, AT_ONCE)
        return
    wholes = memoryview(head), memoryview(body)
    *parts, last = (whole[at : at + PART_BYTES] for whole in wholes for at in range(0, len(whole), PART_BYTES))
    for part in parts:
        socket.send(part, AT_ONCE | MORE_FOLLOWS)
    socket.send(last, AT_ONCE)


def _receive_parts(socket: zmq.Socket) -> bytes | None:
    try:
        parts = [socket.recv(AT_ONCE, copy=False)]
    except zmq.Again:
        return None
    while parts[-1].more:
        parts.append(socket.recv(AT_ONCE, copy=False))
    return b"".join(parts)  # type: ignore[arg-type]


@dataclass
class Peer:
    address: str
    socket: zmq.Socket


class Heard(NamedTuple):
    topology: int
    dated: float
    at: float
    filed: int = 0


class Rank(NamedTuple):
    """The rank of the nodes that share a topology. A file's date only breaks a tie: a rollback may bring back an old
    one."""

    is_at_work: bool
    analyzers: int
    probers: int
    dated: float
    topology: int


def _rank(topology: int, heard: dict[str, Heard]) -> Rank:
    dates = {label: each.dated for label, each in heard.items() if each.topology == topology}
    roles = Counter(label.partition("/")[0] for label in dates)
    return Rank(bool(roles[PROBER] and roles[LOCALIZER]), roles[ANALYZER], roles[PROBER], max(dates.values()), topology)


class Transport:
    def __init__(self, config: Config, role: str, name: str, topology: int = 0, dated: float = 0) -> None:
        """Messages name switches and classes by number, so they pass only between nodes with the same `topology`.
        `dated` is when that was applied."""
        self.name, self.label, self._topology, self._dated = name, f"{role}/{name}", topology, dated
        self.filed = 0  # the fingerprint of the topology to which this node would let the files take the cluster
        self.fabric = 0  # the fingerprint of the topology that it runs. `topology` also covers some settings
        self.is_silent = False  # it sends nothing, so that the others take it for dead even while none has the ledger
        self.counters: Counter[str] = Counter()
        self._liveness, self._interpreter = Liveness(self.label), Interpreter(DIALECT)
        self.ledger, self._detours = self._liveness.ledger, Detours()
        self._context = zmq.Context()
        self._context.setsockopt(zmq.LINGER, 0)
        self._peers: dict[str, Peer] = {}
        self._own: deque[tuple[str, tuple]] = deque(maxlen=QUEUE_MESSAGES)
        services = configured_transports(config)
        self.address = services[self.label].reach
        self.inbox = self._context.socket(zmq.PULL)
        self.inbox.setsockopt(zmq.MAXMSGSIZE, MAX_FRAME_BYTES)
        self.inbox.setsockopt(zmq.HANDSHAKE_IVL, HANDSHAKE_MS)  # until then a stranger can hold a frame's memory
        self._curve = Curve(self._context, config.secret())
        self._curve.protect_inbox(self.inbox, self.label)
        try:
            self.inbox.bind(f"tcp://{services[self.label].listen}")
        except zmq.ZMQError as error:
            self.close()
            raise BadInput(f"{self.label}: cannot listen: {error.strerror}") from error
        self._configured = {label: service.reach for label, service in services.items()}
        self._collected_at = time.monotonic()
        self._heard: dict[str, Heard] = {}  # by label
        self._foreign_at = -math.inf  # when a node with another topology was last heard
        self._strangers: set[str] = set()  # those that were heard before they were met
        self.stranger_at = -math.inf  # when the latest of them was first heard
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
            socket.setsockopt(zmq.SNDHWM, QUEUE_MESSAGES)
            socket.setsockopt(zmq.IMMEDIATE, 1)
            # After a partition, TCP's own retries could keep a healed link silent for a long time.
            socket.setsockopt(zmq.HEARTBEAT_IVL, 2000)
            socket.setsockopt(zmq.HEARTBEAT_TIMEOUT, 3000)
            socket.setsockopt(zmq.CONNECT_TIMEOUT, 1000)
            socket.setsockopt(zmq.HANDSHAKE_IVL, HANDSHAKE_MS)
            self._curve.protect_sender(socket, label)
            socket.connect(f"tcp://{address}")
            self._peers[label] = Peer(address, socket)
            self._liveness.meet(label)

    @property
    def has_strangers(self) -> bool:
        return not self._strangers <= self._peers.keys()

    def live(self, role: str) -> list[str]:
        return self._liveness.live(role)

    def is_of_mixed_releases(self, *roles: str) -> bool:
        """Whether any live node of those roles has other messages than this one, as during an upgrade."""
        return any(self._interpreter.differs(f"{role}/{name}") for role in roles for name in self.live(role))

    def awaits(self, role: str) -> bool:
        return self._liveness.awaits(role, self._collected_at)

    @property
    def is_astray(self) -> bool:
        """Whether the cluster is at work on another topology than this node's. If both have a prober and a localizer,
        each would get some of the copies and take the rest for lost. So all nodes rank them alike, and one goes on."""
        now = self._collected_at
        if now - self._foreign_at >= LIVE_S:
            return False
        own = Heard(self._topology, self._dated, now)
        heard = {label: each for label, each in (self._heard | {self.label: own}).items() if now - each.at < LIVE_S}
        ranks = {topology: _rank(topology, heard) for topology in {each.topology for each in heard.values()}}
        ours = ranks.pop(self._topology)
        return any(theirs.is_at_work and (theirs > ours or not self.live(PROBER)) for theirs in ranks.values())

    def files(self) -> dict[str, int]:
        """The `filed` of each other running node, by label, whichever topology it runs. Any thread may ask."""
        return {
            label: each.filed for label, each in self._heard.copy().items() if self._collected_at - each.at < LIVE_S
        }

    def send(self, role: str, name: str, message: tuple) -> None:
        """Sends a message, aged by the time since `collect`: a role reads the clock only then, and may have been paused
        since."""
        label, message = f"{role}/{name}", aged(message, time.monotonic() - self._collected_at)
        if label == self.label:
            self._own.append((name, message))
        elif label in self._peers:
            self._write(label, encode(message, self._interpreter.own))

    def _write(self, label: str, body: bytes = b"") -> None:
        if self.is_silent:
            return
        fields = self._liveness.header_for(label, time.monotonic())
        dialects, description = self._interpreter.about(label)
        header = msgpack.packb([WIRE_VERSION, *dialects, self._topology, self._dated, self.filed, fields, self.fabric])
        head, now = bytes([len(header)]) + header + description, fields.stamp
        try:
            _send_in_parts(self._peers[label].socket, head, body)
            is_accepted = True
        except zmq.Again:
            self.counters["letters_dropped"] += bool(body)
            is_accepted = False
        self._liveness.note_sent(label, is_accepted or self._detours.is_open(label, now))
        if self._is_fellow_prober(label) and (self._detours.is_needed(label, now) or not is_accepted):
            detoured = Detoured(label.partition("/")[2], head + body, self._detours.is_deaf_to(label, now))
            for name in self.live(ANALYZER):
                self.send(ANALYZER, name, detoured)

    def _is_fellow_prober(self, label: str) -> bool:
        return label in self._peers and label.partition("/")[0] == self.label.partition("/")[0] == PROBER

    def collect(self) -> list[tuple[str, tuple]]:
        """The messages waiting, each with its sender's name. Also keeps the heartbeats going."""
        received = [self._own.popleft() for _ in range(len(self._own))]
        while len(received) < QUEUE_MESSAGES and (parts := _receive_parts(self.inbox)) is not None:
            try:
                if letter := self._open(parts):
                    received.append(letter)
            except MALFORMED:
                self.counters["letters_malformed"] += 1
        if self._liveness.beat(time.monotonic(), self._write):
            self.counters["callers_refused"] += self._curve.answer_door()
            for label in self._detours.just_missed(time.monotonic()):
                self._write(label)
        self._collected_at = time.monotonic()
        return received

    def _open(self, letter: bytes, detoured: Detoured | None = None) -> tuple[str, tuple] | None:
        end = 1 + int.from_bytes(letter[:1])
        version, *listed = msgpack.unpackb(letter[1:end])
        if version != WIRE_VERSION:
            self.counters["letters_of_another_version"] += 1
            return None
        dialect, learnt, described, topology, dated, filed, fields, *_ = listed
        header, rest, now = Header(*fields[: len(Header._fields)]), memoryview(letter)[end:], time.monotonic()
        readers, body = self._interpreter.hear(header.label, dialect, learnt, rest[:described]), rest[described:]
        if header.label not in self._peers and header.label not in self._strangers:
            self._strangers, self.stranger_at = self._strangers | {header.label}, now
        if header.label in self._peers and not header.stranded:
            self._heard[header.label] = Heard(int(topology), float(dated), now, int(filed))
        if self._is_fellow_prober(header.label):
            self._detours.note_heard(header.label, detoured, now)
        if topology != self._topology:
            self.counters["letters_from_another_topology"] += 1
            self._foreign_at = now
            self._liveness.note_gone(header.label)
        elif not (readers and self._liveness.believes(header, now)):
            self.counters["letters_stale"] += bool(body)
        elif body:
            if isinstance(message := decode(body, readers), Detoured):
                return None if detoured else self._pass_on(message)
            if not isinstance(message, Unknown):
                return header.label.partition("/")[2], aged(message, self._liveness.delay_s(header, now))
            self.counters["letters_of_unknown_kind"] += 1
        return None

    def _pass_on(self, detoured: Detoured) -> tuple[str, tuple] | None:
        if self.label == f"{PROBER}/{detoured.to}":
            return self._open(detoured.letter, detoured)
        if detoured.to in self.live(PROBER):
            self.send(PROBER, detoured.to, detoured)
        return None

    def close(self) -> None:
        self._context.destroy()
