"""The management path's health check: an analyzer that has been silent for a second loses its switches.

A share of the lab on a machine of its own sends its copies to another machine only while its own analyzer is silent.
"""

import contextlib
import socket

from hopsight.base.config import LOOPBACK, Config, is_loopback, split_address
from hopsight_lab.network.model import Network

CHECK_EVERY_S, PATIENCE_S = 0.1, 1.0


def nearby_analyzers(config: Config) -> set[str]:
    """The analyzers on the machine of this share of the lab."""
    own = {split_address(str(prober.gateway))[0] for prober in config.probers.values() if prober.gateway}
    return {name for name, analyzer in config.analyzers.items() if split_address(str(analyzer.health))[0] in own}


class HealthCheck:
    def __init__(self, network: Network, config: Config, now: float) -> None:
        self._network, self._healthy = network, list(config.analyzers)
        self._heard_at = dict.fromkeys(config.analyzers, now)
        self._addresses = {name: split_address(str(config.analyzers[name].health)) for name in config.analyzers}
        self._nearby = nearby_analyzers(config)
        self._steer()
        self._socket = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        self._socket.setblocking(False)
        if all(is_loopback(str(config.analyzers[name].health)) for name in config.analyzers):
            self._socket.bind((LOOPBACK, 0))  # left to itself, it would listen on every interface

    def check(self, now: float) -> None:
        """Reads the echoes of the last round, moves switches if it must, and starts the next round."""
        with contextlib.suppress(BlockingIOError):
            while True:
                name = self._socket.recv(256).decode(errors="replace")
                if name in self._heard_at and not self._network.is_cut(name):
                    self._heard_at[name] = now
        healthy = [name for name, heard_at in self._heard_at.items() if now - heard_at < PATIENCE_S]
        if healthy != self._healthy:
            self._healthy = healthy
            self._steer()
        for name, address in self._addresses.items():
            if not self._network.is_cut(name):
                with contextlib.suppress(OSError):
                    self._socket.sendto(name.encode(), address)

    def _steer(self) -> None:
        self._network.steer(self._nearby.intersection(self._healthy) or self._healthy)
