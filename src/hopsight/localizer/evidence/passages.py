"""The marked probes that lately crossed each tried switch, by port, way and cell, and by when they were sent.

A look at a round brings its losses and its crossings together, and both are dated alike. So the losses of any span of
time can be set against the very probes that suffered them.
"""

import numpy as np

from hopsight.base.jit import inner, kernel, signed
from hopsight.cluster.messages import LARGE
from hopsight.localizer.evidence.losses import EATEN, SHOWN, LossLog
from hopsight.localizer.evidence.mirrors import ANY_COPY, Mirrors
from hopsight.localizer.evidence.places import ENTERING, Places
from hopsight.topology.graph import NONE, side_of

ROWS_KEPT = 1 << 19  # measured: a quarter of these last a busy cell 10 s
# `port` is NONE where the analyzer did not count by port. `in_view` is the share of the probes whose loss the copies
# would have placed at this switch, for a fault that copies what it drops (SHOWN) and for one that does not (EATEN).
PASSAGE = np.dtype(
    [
        ("at", "f8"),
        ("sent_by", "f8"),
        ("node", "i4"),
        ("port", "i4"),
        ("stage", "u1"),
        ("way", "u1"),
        ("cell", "u2"),
        ("probes", "f4"),
        ("runs", "f4"),
        ("in_view", "f4", 2),
    ],
    align=True,
)


class Passages:
    def __init__(self, places: Places, mirrors: Mirrors) -> None:
        self._places, self._mirrors, self._log = places, mirrors, LossLog(ROWS_KEPT, PASSAGE)

    def add(self, crossings: np.ndarray, sent_by: float, now: float) -> None:
        mirrors = self._mirrors
        self._log.add(_of_tried(self._places, mirrors.shares, mirrors.measured_at, crossings, sent_by, now))

    def of(self, node: int, since: float) -> np.ndarray:
        """Those of that switch that were sent since then."""
        return np.asarray(_of_node(self._log.since(0), node, since))

    @property
    def whole_since(self) -> float:
        """Of earlier probes, some have been forgotten."""
        return float(self._log.since(0)["at"][0]) if self._log.first else -np.inf


@inner
def _share_copied(shares, measured_at, node, size):
    """A prober knows what it sent, and a mirror that has not been measured is taken to work."""
    is_measured = measured_at[node, size] > -np.inf or shares[node, size, ANY_COPY] == 1
    return 1 - shares[node, size, ANY_COPY] if is_measured else 1.0


@inner
def _share_copied_before(graph, shares, measured_at, first, end, size):
    """By the neighbours at those ports. A host makes no copy, so what comes from one may vanish unseen."""
    copied = 0.0
    for port in range(first, end):
        if graph.far_port[port] != NONE:
            copied += _share_copied(shares, measured_at, signed(graph.peer[port]), size)
    return copied / max(end - first, 1)


@kernel
def _of_tried(places, shares, measured_at, crossings, sent_by, now):
    """See `messages.crossing_key`."""
    graph, cells, found, filled = places.graph, places.total.shape[1], np.empty(len(crossings), PASSAGE), 0
    for crossing in crossings:
        rest, cell = divmod(signed(crossing["key"]), cells)
        port, stage, way = rest >> 2, rest >> 1 & 1, rest & 3
        node = signed(graph.owner[port]) if 0 <= port < len(graph.peer) else port - len(graph.peer)
        if not 0 <= node < len(graph.level) or not places.is_tried[node]:
            continue
        if port < len(graph.peer):
            way = 2 * (rest & 1) + side_of(graph, port) if stage else 2 * side_of(graph, port) + (rest & 1)
        else:
            port = NONE
        first, end = signed(graph.sides[2 * node + (way >> 1)]), signed(graph.sides[2 * node + (way >> 1) + 1])
        if port != NONE and stage == ENTERING:
            first, end = port, port + 1
        row, filled = found[filled], filled + 1
        row["at"], row["sent_by"], row["node"], row["port"], row["stage"] = now, sent_by, node, port, stage
        row["way"], row["cell"], row["probes"], row["runs"] = way, cell, crossing["probes"], crossing["runs"]
        row["in_view"][SHOWN] = _share_copied(shares, measured_at, node, cell & LARGE)
        row["in_view"][EATEN] = _share_copied_before(graph, shares, measured_at, first, end, cell & LARGE)
    return found[:filled]


@kernel
def _of_node(rows, node, since):
    first = len(rows)
    while first and rows[first - 1]["at"] >= since:
        first -= 1
    return rows[
        np.array(
            [at for at in range(first, len(rows)) if rows[at]["node"] == node and rows[at]["sent_by"] >= since],
            np.int64,
        )
    ]
