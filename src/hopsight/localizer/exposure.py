"""How many marked probes have lately crossed each port, at each of the time scales."""

import numpy as np

from hopsight.jit import hot, inner, signed
from hopsight.localizer.tuning import SCALES_S
from hopsight.memory import claim, expect
from hopsight.messages import crossing_key
from hopsight.site import Site
from hopsight.topology.graph import NONE, side_of, width

ENTERING, LEAVING = 0, 1  # a port's two stages
AHEAD = 16  # crossings: a count is fetched from memory while these are added
RESCALE_S = 40 * SCALES_S[0]


class Exposure:
    """Rather than every count fading, each new one is made larger. `fade` undoes that."""

    def __init__(self, site: Site, now: float) -> None:
        self._site, self._origin = site, now
        keys = crossing_key(2 * (len(site.graph.peer) + site.nodes), 0, 0, 0, site.classes)
        self.counts = np.zeros((keys, len(SCALES_S)), np.float32)
        self.passed_at = np.full(len(site.graph.peer), -np.inf)  # when a probe last left by each port and arrived

    def fade(self, now: float) -> np.ndarray:
        return np.exp((self._origin - now) / np.array(SCALES_S))

    def add(self, crossings: np.ndarray, sent_at: float, now: float, by_way: np.ndarray) -> None:
        """`by_way`, by node, way, class and size, is added to as well."""
        if now - self._origin > RESCALE_S:
            self.counts *= self.fade(now).astype(np.float32)
            self.counts[self.counts < 1e-6], self._origin = 0, now
        _add(self._site.graph, crossings, 1 / self.fade(now), sent_at, self.counts, self.passed_at, by_way)


@hot
def _add(graph, crossings, growth, sent_at, counts, passed_at, by_way):
    classes = by_way.shape[2]
    for at, crossing in enumerate(crossings):
        coming = signed(crossings[min(at + AHEAD, len(crossings) - 1)]["key"])
        claim(counts, coming * counts.shape[1])
        port = signed(np.uint32(coming >> 3) // np.uint32(classes))
        expect(graph.owner, port)
        expect(graph.far_port, port)
        port = signed(np.uint32(crossings[min(at + AHEAD // 2, len(crossings) - 1)]["key"] >> 3) // np.uint32(classes))
        if port < len(graph.peer):
            claim(passed_at, signed(graph.far_port[port]))
        key, probes = signed(crossing["key"]), crossing["probes"]
        if not 0 <= key < len(counts):
            continue
        for scale in range(len(growth)):
            counts[key, scale] += probes * growth[scale]
        slot, other_side = divmod(signed(np.uint32(key >> 1) // np.uint32(classes)), 2)
        port, traffic = slot >> 1, (key >> 1) - (2 * slot + other_side) * classes
        if port >= len(graph.peer):
            by_way[port - len(graph.peer), 2 * (slot & 1) + other_side, traffic, key & 1] += probes
        elif slot & 1 == ENTERING:
            by_way[graph.owner[port], 2 * side_of(graph, port) + other_side, traffic, key & 1] += probes
            far = graph.far_port[port]
            if far != NONE:
                passed_at[far] = max(passed_at[far], sent_at)


@inner
def at_port(graph, counts, classes, port, stage, way, traffic, large):
    """Of one time scale's `counts`, with the port's even share of those that were not counted by port."""
    node, side = signed(graph.owner[port]), side_of(graph, port)
    if side != (way & 1 if stage else way >> 1):
        return 0.0
    own = counts[crossing_key(2 * port + stage, way >> 1 if stage else way & 1, traffic, large, classes)]
    return own + unplaced(graph, counts, classes, node, way, traffic, large) / width(graph, node, side)


@inner
def unplaced(graph, counts, classes, node, way, traffic, large):
    return counts[crossing_key(2 * (len(graph.peer) + node) + (way >> 1), way & 1, traffic, large, classes)]
