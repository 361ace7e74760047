"""A handshake that a stranger never ends, and changes to the tokens that are made at the same time."""

import socket
import struct
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress
from pathlib import Path

import pytest

from hopsight.base.config import Config, split_address
from hopsight.cluster.transport import MAX_FRAME_BYTES, Transport
from hopsight.security.tokens import Holder, Role, Roster, grant, revoke
from hopsight_lab.cluster.ports import Ports

GREETING = b"\xff" + bytes(8) + b"\x7f\x03\x01" + b"CURVE".ljust(20, b"\0") + bytes(32)
LONG_COMMAND = b"\x06"


@pytest.fixture
def stranger(tmp_path: Path) -> Iterator[socket.socket]:
    """Connected to a transport."""
    (tmp_path / "secret").write_text("sixteen bytes, or a few more")
    with closing(Ports()) as ports:
        settings = {
            "topology": "unused",
            "secret_file": tmp_path / "secret",
            "probers": {"p": {"mailbox": ports.take(), "replies": 1, "gateway": 1}},
            "analyzers": {"a": {"mailbox": ports.take(), "localizer": ports.take(), "capture": 2, "health": 3}},
            "etcd": [1],
            "apis": {"api": {"http": 1}},
        }
        with (
            closing(Transport(Config.model_validate(settings), "prober", "p")) as transport,
            socket.create_connection(split_address(transport.address), timeout=5) as line,
        ):
            yield line


def test_a_transport_soon_lets_go_of_what_a_stranger_has_sent(stranger):
    """ZeroMQ holds a frame for each caller, before it knows who that is."""
    with suppress(ConnectionError):
        stranger.sendall(GREETING + LONG_COMMAND + struct.pack("!Q", MAX_FRAME_BYTES) + bytes(MAX_FRAME_BYTES // 2))
        while stranger.recv(4096):
            continue


def test_a_transport_does_not_take_in_megabytes_from_a_stranger(stranger):
    with pytest.raises(ConnectionError):
        stranger.sendall(GREETING + LONG_COMMAND + struct.pack("!Q", 64 << 20) + bytes(48 << 20))


def test_a_revocation_is_not_undone_by_a_grant_that_is_made_beside_it(tmp_path):
    path = tmp_path / "tokens.yaml"
    leaving = {name: grant(path, Holder(name, Role.operator)) for name in "abcdefgh"}
    with ThreadPoolExecutor(16) as pool:
        changes = [
            (pool.submit(grant, path, Holder(name * 2, Role.viewer)), pool.submit(revoke, path, name))
            for name in leaving
        ]
    roster = Roster(path)
    assert [revoked.result() for _, revoked in changes] == [None] * len(leaving)
    assert [name for name, token in leaving.items() if roster.holder_of(token)] == []
    assert all(roster.holder_of(granted.result()) for granted, _ in changes)
