"""What a cell tells the others of its switches, and what it makes of their word.

No verdict rests on it: a trial's controls show a neighbour's fault whether or not that is known. It only keeps other
cells from suspecting their own switches, and from sending their probes through the fault.
"""

import math

import numpy as np

from hopsight.cluster.shared import Shared, SharedFault
from hopsight.localizer.experiments.watch import Watch
from hopsight.topology.folding import Folding
from hopsight.topology.graph import NONE, ports_of

REPEAT_S, LIFE_S = 0.5, 2.0  # chosen: word is repeated so often, and outlasts a standby's taking over


class Sharing:
    def __init__(self, watch: Watch, folding: Folding) -> None:
        self._watch, self._folding, self._graph = watch, folding, watch.site.graph
        self._heard: dict[int, tuple[dict[tuple[int, int], float], float]] = {}
        self._told: tuple[list, float] = [], -math.inf

    def news(self, now: float) -> Shared | None:
        """For all other cells."""
        nodes, graph, faults = self._folding.nodes, self._graph, []
        for fault in self._watch.faults:
            peers = [] if fault.port == NONE else [int(graph.peer[fault.port])]
            if fault.is_active(now) and self._folding.owned[fault.node] and max(peers, default=0) < len(nodes):
                faults.append(SharedFault(int(nodes[fault.node]), nodes[peers].tolist(), [fault.finding.rate]))
        faults += [SharedFault(int(nodes[node]), [], [rate]) for node, rate in self._watch.unmirrored.losses.items()]
        places = [fault[:2] for fault in faults]
        if places == self._told[0] and (not places or now < self._told[1] + REPEAT_S):
            return None
        self._told = places, now
        return Shared(self._folding.cell, faults, [], [], [], [])

    def hear(self, shared: Shared, now: float) -> None:
        """A stand-in is given its members' loss in even shares."""
        folding, known = self._folding, dict[tuple[int, int], float]()
        for switch, peers, (rate, *_) in shared.faults:
            node, *far_ends = folding.node_of[[switch, *peers]].tolist()
            if folding.is_stand_in[[node, *far_ends]].any():
                if not peers:
                    known[node, NONE] = known.get((node, NONE), 0) + rate / np.count_nonzero(folding.node_of == node)
            else:
                ports = (port for port in ports_of(self._graph, node) if self._graph.peer[port] in far_ends)
                known[node, next(ports, NONE)] = rate
        self._heard[shared.cell] = known, now

    def review(self, now: float) -> None:
        self._heard = {cell: word for cell, word in self._heard.items() if now - word[1] < LIFE_S}
        self._watch.foreign = {place: rate for known, _ in self._heard.values() for place, rate in known.items()}
