"""Free loopback ports for a local cluster, safe against other clusters that start in the same instant."""

import random
import socket
from contextlib import suppress
from pathlib import Path

BLOCK = 64
LOWEST = 10_240
HIGHEST = 64_000  # further localizers listen some hundreds above the first


class Ports:
    """Hands out ports from blocks that it holds until it is closed or its process ends.

    A port must stay ours while its node is dead, so it is never one that the kernel gives to outgoing connections.
    A block is held by binding an abstract socket of its name: that needs no file, and no cleaning up.
    """

    def __init__(self) -> None:
        low, high = map(int, Path("/proc/sys/net/ipv4/ip_local_port_range").read_text().split())
        self._blocks = [first for first in range(LOWEST, HIGHEST, BLOCK) if first + BLOCK <= low or first > high]
        random.SystemRandom().shuffle(self._blocks)
        self._claims: list[socket.socket] = []
        self._left: list[int] = []

    def take(self) -> int:
        while True:
            while not self._left:
                self._claim_block()
            if _is_free(port := self._left.pop(0)):
                return port

    def close(self) -> None:
        for claim in self._claims:
            claim.close()

    def _claim_block(self) -> None:
        if not self._blocks:
            raise OSError("no free port outside net.ipv4.ip_local_port_range")
        first, claim = self._blocks.pop(), socket.socket(socket.AF_UNIX)
        self._claims.append(claim)
        with suppress(OSError):
            claim.bind(f"\0hopsight-ports-{first}")
            self._left = list(range(first, first + BLOCK))


def _is_free(port: int) -> bool:
    with socket.socket(type=socket.SOCK_STREAM) as tcp, socket.socket(type=socket.SOCK_DGRAM) as udp:
        try:
            tcp.bind(("127.0.0.1", port))
            udp.bind(("127.0.0.1", port))
        except OSError:
            return False
    return True
