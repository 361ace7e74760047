"""Two probers that reach an analyzer but not each other, over real transports."""

import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, closing
from pathlib import Path

import pytest

from hopsight.base.config import Config
from hopsight.cluster.messages import ANALYZER, PROBER, TakingOver
from hopsight.cluster.transport import Transport
from hopsight_lab.cluster.ports import Ports


@pytest.fixture(params=["both ways", "one way"])
def nodes(request: pytest.FixtureRequest, tmp_path: Path) -> Iterator[list[Transport]]:
    (tmp_path / "secret").write_text("sixteen bytes, or a few more")
    with ExitStack() as stack:
        port = stack.enter_context(closing(Ports())).take
        settings = {
            "topology": "unused",
            "secret_file": tmp_path / "secret",
            "probers": {name: {"mailbox": port(), "replies": 1, "gateway": 1} for name in "pq"},
            "analyzers": {"a": {"mailbox": port(), "localizer": port(), "capture": 1, "health": 1}},
            "etcd": [1],
            "apis": {"api": {"http": 1}},
        }
        config, labels = Config.model_validate(settings), [(PROBER, "p"), (PROBER, "q"), (ANALYZER, "a")]
        p, q, a = (stack.enter_context(closing(Transport(config, *label))) for label in labels)
        for sender, receiver in [(p, q), (q, p)][: 1 + (request.param == "both ways")]:
            sender.meet({receiver.label: f"127.0.0.1:{port()}"})  # where nobody listens
        yield [p, q, a]


def comes(nodes: list[Transport], holds: Callable[[list], object]) -> bool:
    """`holds` is given what the last of the nodes has just received."""
    for _ in range(2000):
        if holds([node.collect() for node in nodes][-1]):
            return True
        time.sleep(0.01)
    return False


def test_they_stay_live_to_each_other_and_their_messages_arrive(nodes: list[Transport]):
    p, q, a = nodes
    assert comes(nodes, lambda _: p.live(PROBER) == q.live(PROBER) == ["p", "q"])
    assert comes([p, a, q], lambda received: p.send(PROBER, "q", TakingOver(1, 2)) or ("p", (1, 2)) in received)
    assert comes([p, a], lambda _: p.live(PROBER) == ["p"])  # the analyzer does not answer for one that has stopped
