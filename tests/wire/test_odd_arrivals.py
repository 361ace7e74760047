"""What a receiver makes of a step of the wall clock, and of datagrams with nothing in them."""

import socket
import time
from collections.abc import Iterator
from contextlib import closing

import pytest

from hopsight.analyzer import analyzer
from hopsight.base.config import LOOPBACK
from hopsight.cluster.messages import ANALYZER
from hopsight.wire.trains import TrainReceiver
from hopsight_lab.cluster.ports import Ports
from hopsight_lab.sim.agenda import Agenda
from hopsight_lab.sim.ledger import MemoryLedger
from hopsight_lab.sim.nodes import SimulatedLedgerClient, SimulatedNode


@pytest.fixture
def ends() -> Iterator[tuple[socket.socket, TrainReceiver]]:
    with closing(Ports()) as ports, socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as sender:
        port = ports.take()
        with closing(TrainReceiver(f"{LOOPBACK}:{port}", slots=1)) as receiver:
            sender.connect((LOOPBACK, port))
            time.sleep(0.1)  # the kernel begins to stamp packets a moment after it is first asked to
            yield sender, receiver


@pytest.mark.parametrize("step_s", [-3600, -2, 2])
def test_a_step_of_the_wall_clock_does_not_move_a_waiting_packets_arrival(ends, monkeypatch, step_s):
    """The kernel stamps by the wall clock. A reply that seems to have come seconds later is put down to its host."""
    (sender, receiver), wall, before = ends, time.time, time.monotonic()
    assert receiver.receive() is None
    sender.send(b"a reply")
    time.sleep(0.01)
    monkeypatch.setattr(time, "time", lambda: wall() + step_s)
    (arrived_at,) = receiver.receive().trains["arrived_at"]
    assert before - 0.05 < arrived_at < time.monotonic() + 0.05


def test_an_analyzer_outlives_a_flood_of_empty_datagrams(site, ends, monkeypatch):
    monkeypatch.setattr(analyzer, "READS_PER_TICK", 8)
    (sender, receiver), agenda = ends, Agenda(100)
    for _ in range(20):
        sender.send(b"")
    node = SimulatedNode(agenda, {}, ANALYZER, "analyzer-0")
    ledger_client = SimulatedLedgerClient(agenda, MemoryLedger(agenda, lambda at, seal: None), node, node.links.random)
    analyzer.Analyzer(site, receiver.receive, node, ledger_client).tick([], 100.0)
