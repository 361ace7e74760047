"""The marked probes that lately crossed each tried switch, by port, way and cell, and by when they were sent.

A look at a round brings its losses and its crossings together, and both are dated alike. So the losses of any span of
time can be set against the very probes that suffered them.
"""

import math

import numpy as np

from hopsight.base.jit import hot, inner, kernel, signed
from hopsight.cluster.messages import DUE, FOR_LARGE, LARGE, MISSED, PINNED, TALLIES, VOUCHED
from hopsight.localizer.evidence.index import IndexedLog
from hopsight.localizer.evidence.known import Known
from hopsight.localizer.evidence.link_counts import State
from hopsight.localizer.evidence.losses import EATEN, SHOWN
from hopsight.localizer.evidence.mirrors import ANY_COPY
from hopsight.localizer.evidence.places import ENTERING
from hopsight.localizer.tuning import PRIOR_COUNT
from hopsight.topology.graph import NONE, side_of

ROWS_KEPT = 1 << 19  # measured: a quarter of these last a busy cell 10 s
# `port` is NONE where the analyzer did not count by port. `in_view` is the share of the probes whose loss the copies
# would have placed at this switch, for a fault that copies what it drops (SHOWN) and for one that does not (EATEN).
# `known_rate` is that of the switch's proved fault at the time, and `far_rate` that of the neighbour's at the port.
# `link` is the State of the port's link, for loopbacks.
PASSAGE = np.dtype(
    [
        ("at", "f8"),
        ("sent_by", "f8"),
        ("node", "i4"),
        ("port", "i4"),
        ("stage", "u1"),
        ("way", "u1"),
        ("link", "u1"),
        ("cell", "u2"),
        ("probes", "f4"),
        ("runs", "f4"),
        ("in_view", "f4", 2),
        ("known_rate", "f4"),
        ("far_rate", "f4"),
    ],
    align=True,
)


class Passages:
    def __init__(self, known: Known) -> None:
        self._known = known
        self._log = IndexedLog(ROWS_KEPT, PASSAGE, len(known.faults), lambda rows: rows["node"][:, None])
        # By node and size, the share of the latest copies that came. A mirror that has not been measured is taken to
        # work. `Mirrors.shares` would not do: after a gap it reads dark until as many copies have come as were missed.
        self._copied = (known.missing[..., ANY_COPY] < 1).astype(float)
        self._weights = np.zeros_like(self._copied)  # scratch: that of each copy of one look

    def add(self, crossings: np.ndarray, tallies: np.ndarray, sent_by: float, now: float) -> None:
        _note_copies(tallies, self._copied, self._weights)
        known = self._known
        self._log.add(_of_tried(known.places, known.links, known.faults, self._copied, crossings, sent_by, now))

    def of(self, node: int, since: float, read_after: float) -> np.ndarray:
        """The rows for probes that crossed that switch, were sent since then, and were logged after the other time."""
        rows = self._log.having([node], max(since, math.nextafter(read_after, math.inf)))
        return rows.compress(rows["sent_by"] >= since)

    @property
    def whole_since(self) -> float:
        """The time from which no probe has been forgotten."""
        return float(self._log.since(0)["at"][0]) if self._log.first else -np.inf


@hot
def _note_copies(tallies, copied, weights):
    """Updates the share of probes that each mirror copies. A look's own copies count for most, since they are of the
    very probes that it tells of. Routed probes seldom measure a mirror, but their large copies show that it does not
    leave those out."""
    for step in (VOUCHED, DUE, MISSED):
        for tally in tallies:
            node, what = divmod(signed(tally["key"]), TALLIES)
            size, what = divmod(what, FOR_LARGE)
            if what != step or size > LARGE or not 0 <= node < len(copied):
                continue
            if step == VOUCHED:
                copied[node, size] = max(copied[node, size], copied[node, 0])
            elif step == DUE:
                weights[node, size] = 1 / (tally["probes"] + PRIOR_COUNT)
                copied[node, size] = (tally["probes"] + PRIOR_COUNT * copied[node, size]) * weights[node, size]
            else:
                copied[node, size] = max(copied[node, size] - tally["probes"] * weights[node, size], 0.0)


@inner
def _share_copied_before(graph, copied, first, end, size):
    """The share of probes that the neighbours at those ports copy. A host copies none, so they may vanish unseen."""
    share = 0.0
    for port in range(first, end):
        if graph.far_port[port] != NONE:
            share += copied[graph.peer[port], size]
    return share / max(end - first, 1)


@kernel
def _of_tried(places, links, faults, copied, crossings, sent_by, now):
    """Picks the crossings of tried switches: see `messages.crossing_key`."""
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
        row["in_view"][SHOWN] = copied[node, cell & LARGE]
        row["in_view"][EATEN] = _share_copied_before(graph, copied, first, end, cell & LARGE)
        row["known_rate"], row["far_rate"], row["link"] = faults[node]["rate"], 0.0, State.passing.value
        if port != NONE and graph.far_port[port] != NONE:
            row["far_rate"] = faults[graph.peer[port]]["rate"]
            row["link"] = links[graph.far_port[port] if stage == ENTERING else port]["state"] * (cell & PINNED != 0)
    return found[:filled]
