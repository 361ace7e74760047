"""An analyzer as a process."""

import contextlib
import socket
import time

from hopsight.analyzer.analyzer import Analyzer
from hopsight.config import Config, split_address
from hopsight.inputs import blaming
from hopsight.messages import ANALYZER
from hopsight.runtime import Node
from hopsight.wire.tap import ONLY_GRE, Tap
from hopsight.wire.trains import TrainReceiver

ECHO_S, BUFFER_BYTES = 0.05, 256 << 20  # measured: 96 MB overflowed in pauses of 0.8 s, which a look waits out
TRAINS_AT_ONCE = 16  # they are still in the core's own cache when they are parsed
# Anyone can send to the health port, and a check gets through junk only if the junk is read too.
# The cap leaves most of the analyzer's time to copies, whatever comes.
ECHOES_AT_ONCE, HEALTH_BUFFER_BYTES, ECHO_BYTES = 2048, 2 << 20, 64


def open_capture(config: Config, name: str) -> Tap | TrainReceiver:
    own = config.analyzers[name]
    if not own.interface:
        with blaming(f"analyzers.{name}.capture"):
            return TrainReceiver(str(own.capture), BUFFER_BYTES, TRAINS_AT_ONCE)
    with blaming(f"analyzers.{name}.interface"):
        group = config.probing.port + socket.if_nametoindex(own.interface)  # the same for all that share the interface
        return Tap(own.interface, ONLY_GRE, group, BUFFER_BYTES)


def echo_health_checks(health: socket.socket) -> None:
    for _ in range(ECHOES_AT_ONCE):
        try:
            check = health.recvfrom(ECHO_BYTES)
        except OSError:
            return
        with contextlib.suppress(OSError):  # a forged source may be one that cannot be answered
            health.sendto(*check)


def run(config: Config, name: str) -> None:
    own = config.analyzers[name]
    node, copies = Node(config, ANALYZER, name), open_capture(config, name)
    health = socket.socket(socket.AF_INET, socket.SOCK_DGRAM | socket.SOCK_NONBLOCK)
    health.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, HEALTH_BUFFER_BYTES)
    with blaming(f"analyzers.{name}.health"):
        health.bind(split_address(str(own.health)))
    analyzer = Analyzer(node.site, copies.receive, node.mailbox, node.clerk(), copies.overflows)
    echo_at = 0.0

    def tick(letters: list[tuple[str, tuple]]) -> float:
        nonlocal echo_at
        now = time.monotonic()
        if now >= echo_at and not node.mailbox.is_astray:  # or it would be sent copies that it cannot use
            echo_at = now + ECHO_S
            echo_health_checks(health)
        return analyzer.tick(letters, now)

    node.serve(tick, analyzer.counters, analyzer.expecting, lambda: analyzer.has_finished(time.monotonic()))
