"""A machine that joins is in no other's configuration. They learn its address from the ledger."""

import signal
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, closing

import pytest

from hopsight.base.config import Config
from hopsight.cluster import node
from hopsight.cluster.messages import ANALYZER
from hopsight.cluster.node import Node
from hopsight.cluster.running_topology import RunningTopology
from hopsight.ledger.client import Ledger
from hopsight_lab.cluster.ports import Ports
from hopsight_lab.network.clos import topology_of

OLD, NEW = "analyzer-0", "analyzer-1"


class Joining:
    def __init__(self, old: Node, new: Node) -> None:
        self.old, self.new, self.registered, self.asked = old, new, dict[str, str](), 0

    def members(self, ledger: Ledger) -> dict[str, str]:
        self.asked += ledger is self.old._ledger
        return dict(self.registered)

    def run(self, until: Callable[[], object], seconds: float = 20, is_new_up: bool = True) -> bool:
        deadline = time.monotonic() + seconds
        while not until() and time.monotonic() < deadline:
            self.old._wait(time.monotonic() + 0.01, False)
            if is_new_up:
                self.new.transport.collect()
        return bool(until())


@pytest.fixture
def joining(small_scenario, tmp_path, monkeypatch) -> Iterator[Joining]:
    monkeypatch.setattr(signal, "signal", lambda *_: None)
    (tmp_path / "secret").write_text("sixteen bytes, or a few more")
    (tmp_path / "topology.json").write_text(topology_of(small_scenario).model_dump_json())
    with ExitStack() as stack:
        port = stack.enter_context(closing(Ports())).take
        analyzers = {name: {"mailbox": port(), "localizer": port(), "capture": 1, "health": 1} for name in (OLD, NEW)}
        settings = {
            "topology": tmp_path / "topology.json",
            "path": tmp_path / "secret",
            "secret_file": tmp_path / "secret",
            "probers": {"prober-0": {"mailbox": port(), "replies": 1, "gateway": 1}},
            "etcd": [1],
            "apis": {"api": {"http": 1}},
        }
        monkeypatch.setattr(RunningTopology, "_read_record", lambda _: None)
        old = Node(Config.model_validate(settings | {"analyzers": {OLD: analyzers[OLD]}}), ANALYZER, OLD)
        stack.callback(old.transport.close)
        new = Node(Config.model_validate(settings | {"analyzers": analyzers}), ANALYZER, NEW)
        stack.callback(new.transport.close)
        joining = Joining(old, new)
        monkeypatch.setattr(Ledger, "members", lambda ledger: joining.members(ledger))
        monkeypatch.setattr(Ledger, "register", lambda *_: None)
        yield joining


@pytest.mark.parametrize("registers_after_s", [0, 1])
def test_a_new_node_is_met_once_it_is_heard_and_not_at_each_nodes_own_next_look(
    joining, monkeypatch, registers_after_s
):
    """Meanwhile the analyzers would pass a batch's copies to different owners."""
    monkeypatch.setattr(node, "MEMBERS_S", 1000)
    assert joining.run(lambda: joining.asked, is_new_up=False)
    joining.run(lambda: False, registers_after_s)
    joining.registered[joining.new.transport.label] = joining.new.transport.address
    assert joining.run(lambda: NEW in joining.old.transport.live(ANALYZER))


def test_one_that_never_registers_does_not_keep_the_others_asking(joining, monkeypatch):
    monkeypatch.setattr(node, "MEMBERS_S", 1.0)
    assert joining.run(lambda: joining.old.transport.has_strangers)
    joining.run(lambda: False, 1.5)
    before, began_at = joining.asked, time.monotonic()
    joining.run(lambda: False, 2)
    assert joining.asked - before <= 2 + (time.monotonic() - began_at) / node.MEMBERS_S
