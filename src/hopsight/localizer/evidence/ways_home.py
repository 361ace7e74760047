"""Which switches loopbacks can still get to. Finding out visits every port, so the last answer is kept."""

import numpy as np

from hopsight.topology.graph import Graph
from hopsight.topology.routes import open_ports


class WaysHome:
    def __init__(self, graph: Graph) -> None:
        self._graph, self._answer = graph, np.zeros(0, bool)
        self._asked: tuple[bytes, bytes] | None = None

    def left(self, ports: np.ndarray, switches: np.ndarray) -> np.ndarray:
        """For each node: whether it has a way home that avoids those ports and switches."""
        if self._asked != (asked := (ports.tobytes(), switches.tobytes())):
            self._asked, self._answer = asked, open_ports(self._graph, ports, switches)[1]
        return self._answer.copy()
