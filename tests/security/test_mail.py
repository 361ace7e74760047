"""Two real mailboxes, with a tap on the wire between them."""

import socket
import threading
import time
from contextlib import ExitStack, closing, suppress
from pathlib import Path

import pytest

from hopsight import mailbox
from hopsight.config import LOOPBACK, Config
from hopsight.lab.ports import Ports
from hopsight.messages import ANALYZER, PROBER, Expect

LETTER = Expect(7, b"a plan that nobody else should read" * 8)


class Tap:
    """Passes bytes on, keeps what goes to the inbox, and may change the last byte of the next long stretch."""

    def __init__(self, listener: socket.socket, inbox_port: int) -> None:
        self.seen, self.tamper = bytearray(), False
        threading.Thread(target=self._accept, args=(listener, inbox_port), daemon=True).start()

    def _accept(self, listener: socket.socket, inbox_port: int) -> None:
        with suppress(OSError):
            while True:
                ends = listener.accept()[0], socket.create_connection((LOOPBACK, inbox_port))
                for source, sink in (ends, ends[::-1]):
                    threading.Thread(target=self._carry, args=(source, sink), daemon=True).start()

    def _carry(self, source: socket.socket, sink: socket.socket) -> None:
        with source, suppress(OSError):
            while chunk := bytearray(source.recv(1 << 16)):
                if self.tamper and len(chunk) > len(LETTER.plan):
                    chunk[-1], self.tamper = chunk[-1] ^ 1, False
                self.seen += chunk
                sink.sendall(chunk)
            sink.shutdown(socket.SHUT_RDWR)


class Pair:
    def __init__(self, folder: Path, stack: ExitStack, encrypt_mail: bool) -> None:
        port = stack.enter_context(closing(Ports())).take
        inbox, tapped = port(), port()
        (folder / "secret").write_text("sixteen bytes, or a few more")
        analyzer = {"mailbox": {"listen": inbox, "advertise": tapped}, "localizer": port(), "capture": 1, "health": 1}
        settings = {
            "topology": "unused",
            "secret_file": folder / "secret",
            "probers": {"p": {"mailbox": port(), "replies": 1, "gateway": 1}},
            "analyzers": {"a": analyzer},
            "etcd": [1],
            "apis": {"api": {"http": 1}},
            "security": {"encrypt_mail": encrypt_mail},
        }
        config = Config.model_validate(settings)
        self._receiver = stack.enter_context(closing(mailbox.Mailbox(config, ANALYZER, "a")))
        self.tap = Tap(stack.enter_context(socket.create_server((LOOPBACK, tapped))), inbox)
        self._sender = stack.enter_context(closing(mailbox.Mailbox(config, PROBER, "p")))
        while not (self._sender.live(ANALYZER) and self._receiver.live(PROBER)):
            self._collect(0.05)

    def exchange(self) -> list[tuple]:
        self._sender.send(ANALYZER, "a", LETTER)
        return self._collect(1.0)

    def _collect(self, seconds: float) -> list[tuple]:
        letters, until = [], time.monotonic() + seconds
        while time.monotonic() < until:
            self._sender.collect()
            letters += [letter for _, letter in self._receiver.collect()]
            time.sleep(0.005)
        return letters


@pytest.mark.parametrize("encrypt_mail", [True, False])
def test_only_encrypted_mail_cannot_be_read_or_changed_on_the_way(tmp_path: Path, encrypt_mail: bool):
    with ExitStack() as stack:
        pair = Pair(tmp_path, stack, encrypt_mail)
        assert pair.exchange() == [LETTER]
        assert (LETTER.plan in pair.tap.seen) != encrypt_mail
        pair.tap.tamper = True
        assert len(pair.exchange()) == (0 if encrypt_mail else 1)
        assert pair.exchange() == [LETTER]


def test_a_letter_nested_without_end_is_malformed_and_no_crash():
    letter = mailbox.encode(LETTER)
    for _ in range(2000):
        letter = b"\xc9" + (len(letter) + 1).to_bytes(4) + b"\x00\x91" + letter
    with pytest.raises(mailbox.MALFORMED):
        mailbox.decode(letter)
