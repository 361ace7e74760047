"""An analyzer as a process."""

import contextlib
import socket
import time

from hopsight.analyzer.analyzer import Analyzer
from hopsight.config import Config, split_address
from hopsight.messages import ANALYZER
from hopsight.runtime import Node
from hopsight.site import Site
from hopsight.wire.trains import TrainReceiver

ECHO_S = 0.05


def run(config: Config, name: str) -> None:
    site, own = Site.load(config), config.analyzers[name]
    node, copies = Node(config, ANALYZER, name), TrainReceiver(str(own.capture), buffer_bytes=256 << 20)
    health = socket.socket(socket.AF_INET, socket.SOCK_DGRAM | socket.SOCK_NONBLOCK)
    health.bind(split_address(str(own.health)))
    analyzer = Analyzer(site, copies.receive, node.mailbox, node.clerk())
    echo_at = 0.0

    def tick(letters: list[tuple[str, tuple]]) -> float:
        nonlocal echo_at
        now = time.monotonic()
        if now >= echo_at:
            echo_at, analyzer.counters["capture_overflowed"] = now + ECHO_S, copies.overflows()
            with contextlib.suppress(OSError):
                for _ in range(16):
                    health.sendto(*health.recvfrom(64))
        return analyzer.tick(letters, now)

    node.serve(tick, analyzer.counters)
