"""What part of the fleet a localizer's site stands for."""

from dataclasses import dataclass

import numpy as np

from hopsight.topology.fabric import Fabric


@dataclass(frozen=True)
class Scope:
    owned: np.ndarray  # for each node: whether this cell may try it, name it and call it healthy
    switches: np.ndarray  # for each switch, its number in the fleet
    fleet_nodes: int
    share: float  # of the fleet's switches, those that it owns

    @classmethod
    def whole(cls, fabric: Fabric) -> "Scope":
        nodes = len(fabric) + len(fabric.prober_names)
        return cls(np.ones(nodes, bool), np.arange(len(fabric)), nodes, 1.0)
