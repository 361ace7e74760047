"""Two real transports, with a tap on the wire between them."""

import os
import socket
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, closing, suppress
from pathlib import Path

import pytest

from hopsight.base.config import LOOPBACK, Config
from hopsight.cluster import transport
from hopsight.cluster.liveness import LIVE_S
from hopsight.cluster.messages import ANALYZER, PROBER, Expect
from hopsight_lab.cluster.ports import Ports

LETTER = Expect(7, b"a plan that nobody else should read" * 8)
GREETING_BYTES = 64


class Tap:
    """Passes bytes on, keeps what goes to the inbox, and may change the last byte of the next long stretch."""

    def __init__(self, listener: socket.socket, inbox_port: int) -> None:
        self.seen, self.tamper, self.inbox = bytearray(), False, (LOOPBACK, inbox_port)
        threading.Thread(target=self._accept, args=(listener,), daemon=True).start()

    def _accept(self, listener: socket.socket) -> None:
        with suppress(OSError):
            while True:
                ends = listener.accept()[0], socket.create_connection(self.inbox)
                for source, sink in (ends, ends[::-1]):
                    threading.Thread(target=self._carry, args=(source, sink), daemon=True).start()

    def _carry(self, source: socket.socket, sink: socket.socket) -> None:
        with source, suppress(OSError):
            while chunk := bytearray(source.recv(1 << 16)):
                if self.tamper and len(chunk) > len(LETTER.plan):
                    chunk[-1], self.tamper = chunk[-1] ^ 1, False
                self.seen += chunk if sink.getpeername() == self.inbox else b""
                sink.sendall(chunk)
            sink.shutdown(socket.SHUT_RDWR)


class Pair:
    """An analyzer and a prober. The tap is on the way to the prober."""

    def __init__(self, folder: Path, stack: ExitStack) -> None:
        port = stack.enter_context(closing(Ports())).take
        inbox, tapped = port(), port()
        (folder / "secret").write_text("sixteen bytes, or a few more")
        analyzer = {"mailbox": port(), "localizer": port(), "capture": 1, "health": 1}
        settings = {
            "topology": "unused",
            "secret_file": folder / "secret",
            "probers": {"p": {"mailbox": {"listen": inbox, "advertise": tapped}, "replies": 1, "gateway": 1}},
            "analyzers": {"a": analyzer},
            "etcd": [1],
            "apis": {"api": {"http": 1}},
        }
        config = Config.model_validate(settings)
        self.prober = stack.enter_context(closing(transport.Transport(config, PROBER, "p")))
        self.tap = Tap(stack.enter_context(socket.create_server((LOOPBACK, tapped))), inbox)
        self.analyzer = stack.enter_context(closing(transport.Transport(config, ANALYZER, "a")))
        while not (self.analyzer.live(PROBER) and self.prober.live(ANALYZER)):
            self.run(0.05)

    def exchange(self) -> list[tuple]:
        self.analyzer.send(PROBER, "p", LETTER)
        return self.run(1.0)

    def run(self, seconds: float, meanwhile: Callable[[], None] = lambda: None) -> list[tuple]:
        received, until = [], time.monotonic() + seconds
        while time.monotonic() < until:
            self.analyzer.collect()
            received += [letter for _, letter in self.prober.collect()]
            meanwhile()
            time.sleep(0.005)
        return received


@pytest.fixture
def pair(tmp_path: Path) -> Iterator[Pair]:
    with ExitStack() as stack:
        yield Pair(tmp_path, stack)


def test_a_message_cannot_be_read_or_changed_on_the_way(pair: Pair):
    assert pair.exchange() == [LETTER]
    assert LETTER.plan not in pair.tap.seen
    pair.tap.tamper = True
    assert pair.exchange() == []
    assert pair.exchange() == [LETTER]


def test_a_long_message_arrives_whole_and_in_its_turn(pair: Pair):
    received = [LETTER._replace(plan=os.urandom(size)) for size in (transport.PART_BYTES, 10, 5 * transport.PART_BYTES)]
    for letter in received:
        pair.analyzer.send(PROBER, "p", letter)
    assert pair.run(1.0) == received


def assert_the_prober_stays_live(pair: Pair, attack: Callable[[], None]) -> None:
    def attack_and_look() -> None:
        attack()
        assert pair.analyzer.live(PROBER) == ["p"]

    pair.run(2 * LIVE_S, attack_and_look)


def test_heartbeats_replayed_from_the_wire_do_not_make_a_live_prober_look_dead(pair: Pair):
    recording = bytes(pair.tap.seen)
    with ExitStack() as connections:

        def replay() -> None:
            connection = connections.enter_context(socket.create_connection(pair.tap.inbox, timeout=1))
            with suppress(OSError):
                connection.sendall(recording[:GREETING_BYTES])
                time.sleep(0.002)  # ZeroMQ takes nothing more until it has answered the greeting
                connection.sendall(recording[GREETING_BYTES:])
            time.sleep(0.002)

        assert_the_prober_stays_live(pair, replay)


def test_a_true_heartbeat_that_comes_late_does_not_make_a_live_prober_look_dead(pair: Pair):
    while not pair.prober.inbox.poll(10):
        pair.analyzer.collect()
    heartbeat, connection = pair.prober.inbox.recv(), pair.analyzer._peers["prober/p"].socket
    assert_the_prober_stays_live(pair, lambda: connection.send(heartbeat))


def test_a_letter_nested_without_end_is_malformed_and_no_crash():
    letter = transport.encode(LETTER)
    for _ in range(2000):
        letter = b"\xc9" + (len(letter) + 1).to_bytes(4) + b"\x00\x91" + letter
    with pytest.raises(transport.MALFORMED):
        transport.decode(letter)
