"""What part of the fleet a localizer's site stands for."""

from dataclasses import dataclass

import numpy as np

from hopsight.topology.fabric import Fabric
from hopsight.topology.folding import Folding


@dataclass(frozen=True)
class Scope:
    owned: np.ndarray  # for each node: whether this cell may try it, name it and call it healthy
    switches: np.ndarray  # for each switch, its number in the fleet
    fleet_nodes: int
    share: float  # that it may use of a budget that is the whole fleet's
    folding: Folding | None = None  # unless it is the whole fleet

    @property
    def own_switches(self) -> np.ndarray:
        return np.flatnonzero(self.owned[: len(self.switches)])

    @classmethod
    def whole(cls, fabric: Fabric) -> "Scope":
        nodes = len(fabric) + len(fabric.prober_names)
        return cls(np.ones(nodes, bool), np.arange(len(fabric)), nodes, 1.0)
