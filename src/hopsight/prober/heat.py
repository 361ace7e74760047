"""Switches that far more leads have crossed lately than their peers: the only sign of a very quiet fault."""

import numpy as np

from hopsight.topology.fabric import Fabric

HEAT_S, WARM = 30.0, 0.1


class Heat:
    def __init__(self, fabric: Fabric) -> None:
        self._level, self._leads = fabric.level, np.zeros(len(fabric))
        self._hot: set[int] = set()

    def add(self, path: list[int]) -> None:
        self._leads[[switch for switch in path if switch >= 0]] += 1

    def is_on(self, path: list[int]) -> bool:
        return not self._hot.isdisjoint(path)

    def age(self, seconds: float) -> None:
        self._leads *= np.exp(-seconds / HEAT_S)
        level, warm = self._level, self._leads > WARM
        usual = (np.bincount(level, self._leads) / np.maximum(np.bincount(level, warm), 1))[level]
        self._hot = set(np.flatnonzero(self._leads > 2 * usual + 3 * np.sqrt(usual) + 2).tolist())
