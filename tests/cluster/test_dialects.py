"""Nodes of two builds, whose messages differ, over real transports."""

import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, closing
from pathlib import Path
from types import SimpleNamespace
from typing import NamedTuple

import numpy as np
import pytest

from hopsight.base.config import Config
from hopsight.cluster import messages, transport
from hopsight.cluster.dialect import Dialect, Unknown
from hopsight.cluster.encoding import DIALECT, MALFORMED, decode, encode
from hopsight.cluster.holders import ByCell, Holders
from hopsight.cluster.messages import ANALYZER, COPY, LOCALIZER
from hopsight.cluster.transport import Transport
from hopsight_lab.cluster.ports import Ports


class Copies(NamedTuple):
    """A later build's message, in which the fields have moved, `overflows` is gone, and two are new."""

    number: int
    records: np.ndarray
    colours: np.ndarray | None = None
    age_s: float = 0.0


class Sent(NamedTuple):
    age_s: float


class Gossip(NamedTuple):
    text: str


NEWER_COPY = np.dtype([("vlan", "u2"), ("switch", "i8"), ("ticket", "u4")], align=True)
COLOUR = np.dtype([("red", "u1", 3)])
NEWER = Dialect([SimpleNamespace(a=Copies, b=Gossip, c=Sent, d=ByCell, COPY=NEWER_COPY, COLOUR=COLOUR)])
Start = Callable[[str, Dialect], Transport]


@pytest.fixture
def start(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Iterator[Start]:
    (tmp_path / "secret").write_text("sixteen bytes, or a few more")
    with ExitStack() as stack:
        port = stack.enter_context(closing(Ports())).take
        settings = {
            "topology": "unused",
            "secret_file": tmp_path / "secret",
            "probers": {"p": {"mailbox": port(), "replies": 1, "gateway": 1}},
            "analyzers": {"a": {"mailbox": port(), "localizer": port(), "capture": 1, "health": 1}},
            "etcd": [1],
            "apis": {"api": {"http": 1}},
        }

        def start(role: str, dialect: Dialect) -> Transport:
            monkeypatch.setattr(transport, "DIALECT", dialect)
            return stack.enter_context(closing(Transport(Config.model_validate(settings), role, "a")))

        yield start


def carried(sender: Transport, receiver: Transport, *said: tuple) -> tuple:
    """The first that arrives. They are sent again until one does."""
    for _ in range(1000):
        sender.collect()
        for message in said:
            sender.send(receiver.label.partition("/")[0], "a", message)
        time.sleep(0.01)
        if received := receiver.collect():
            return received[0][1]
    raise TimeoutError


def test_each_reads_the_others_by_name_and_skips_what_it_lacks(start: Start):
    old, new = start(ANALYZER, DIALECT), start(LOCALIZER, NEWER)
    newer = Copies(7, np.array([(1, 2, 3)], NEWER_COPY), np.zeros(2, COLOUR))
    read = carried(new, old, Gossip("first"), newer)
    assert (type(read), read.number, read.overflows, read.records.dtype) == (messages.Copies, 7, 0, COPY)
    assert read.records[["switch", "ticket", "flow"]].tolist() == [(2, 3, 0)] and read.records.flags.writeable
    read = carried(old, new, messages.Traced(1), messages.Copies(np.ones(2, COPY), number=9, overflows=4))
    assert (type(read), read.number, read.colours, read.records.tolist()) == (Copies, 9, None, [(0, 1, 1)] * 2)
    for each in (old, new):
        assert each.counters["letters_of_unknown_kind"] and not each.counters["letters_malformed"]


def test_a_node_that_restarts_is_told_the_dialect_again_and_the_telling_ends(start: Start):
    new = start(LOCALIZER, NEWER)
    for _ in range(2):
        with closing(start(ANALYZER, DIALECT)) as old:
            assert carried(new, old, Copies(7, np.zeros(0, NEWER_COPY))).number == 7
            assert carried(old, new, messages.Copies(np.zeros(0, COPY), number=8)).number == 8
            assert new._interpreter.about(old.label)[1] == b""


def test_another_wire_version_is_counted_and_never_live(start: Start, monkeypatch: pytest.MonkeyPatch):
    nodes = {1: start(ANALYZER, DIALECT), 2: start(LOCALIZER, DIALECT)}
    for _ in range(80):
        for version, node in nodes.items():
            monkeypatch.setattr(transport, "WIRE_VERSION", version)
            node.collect()
        time.sleep(0.01)
    assert nodes[1].counters["letters_of_another_version"] and not nodes[1].live(LOCALIZER)


def test_an_unknown_part_does_not_spoil_its_envelope():
    envelope = encode(ByCell([(0, Gossip("")), (1, Copies(7, np.zeros(0, NEWER_COPY)))]), NEWER)
    read = decode(envelope, DIALECT.readers_of(NEWER.description))
    assert isinstance(read.parts[0][1], Unknown)
    assert [(cell, part.number) for cell, part in Holders(None, 2).open("a", read)] == [(1, 7)]


def test_a_message_without_a_field_that_has_no_default_is_malformed():
    with pytest.raises(MALFORMED):
        decode(encode(Sent(0.0), NEWER), DIALECT.readers_of(NEWER.description))


def test_no_two_kinds_of_array_are_alike():
    """An array is sent under the name of its dtype, so two equal ones could be taken for each other."""
    assert len(DIALECT.dtype_numbers) == len(DIALECT.readers.arrays)


@pytest.mark.parametrize("is_newer", [False, True])
def test_a_node_knows_whether_it_runs_beside_another_release(start: Start, is_newer: bool):
    own, other = start(ANALYZER, DIALECT), start(LOCALIZER, NEWER if is_newer else DIALECT)
    while not own.live(LOCALIZER):
        carried(own, other, messages.Copies(np.zeros(0, COPY)))
    assert own.is_of_mixed_releases(LOCALIZER) == is_newer and not own.is_of_mixed_releases(ANALYZER)
