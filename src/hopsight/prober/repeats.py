"""Counts the lost unmarked probes that a prober sends again, for the report that also counts the probes themselves.

A localizer learns each one's path from an analyzer, by other messages. It must know of the loss even if those are lost.
"""

import numpy as np

from hopsight.base.jit import hot, signed
from hopsight.cluster.messages import COUNT
from hopsight.plan.rounds import NICS, REPEAT, SWITCHES, Plan, aim
from hopsight.plan.site import Site
from hopsight.topology.graph import DOWN, NONE, UP, WAYS
from hopsight.topology.renumbering import Renumbering, carry
from hopsight.topology.routes import MAX_HOPS, way_at


class RepeatCounts:
    def __init__(self, site: Site) -> None:
        self._site, self._route = site, np.zeros(MAX_HOPS, np.int32)
        self._counts = np.zeros((site.nodes, WAYS, site.classes), np.int32)

    def take_over(self, old: "RepeatCounts", change: Renumbering) -> None:
        """Keeps the counts that have not been reported yet."""
        carry(change.nodes, old._counts, self._counts)

    def add(self, plan: Plan) -> None:
        site = self._site
        routing = site.graph, *site.routing.left(plan.avoided)
        _count(*routing, plan.segments, self._route, self._counts)

    def take(self) -> np.ndarray:
        """The `repeated` of messages.Baseline, since the last call."""
        found = np.zeros(len(keys := np.flatnonzero(self._counts)), COUNT)
        found["key"], found["probes"] = keys, self._counts.flat[keys]
        self._counts.flat[keys] = 0
        return found


@hot
def _count(graph, is_open, is_usable, segments, route, counts):
    """Counts repeats as `healthy` counts probes: the large ones, and replies. Only the cell that ordered a probe hears
    of its loss, so those are left out."""
    for row in segments:
        if row["purpose"] != REPEAT or row["ordered_by"] != NONE:
            continue
        if row["kind"] == NICS:
            tor = graph.owner[graph.nic_port[row["first"]]]
            counts[tor, DOWN, row["traffic"]] += row["runs"] * row["large"]
            counts[tor, UP, row["traffic"]] += row["runs"]
        elif row["kind"] == SWITCHES and row["large"]:
            hops = aim(graph, is_open, is_usable, row, signed(row["key"]), route)[1]
            for hop in range(hops):
                counts[route[hop], way_at(graph, route, hops, hop), row["traffic"]] += row["runs"]
