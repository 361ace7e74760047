"""Runs that were lost whole where routing had a choice, so that no copy shows their next hop.

`uplinks.py`, `gaps.py`, `full_size.py` and `members.py` each name that hop, by a count of the probes that did pass.
"""

import numpy as np

from hopsight.base.jit import kernel, signed
from hopsight.cluster.messages import CORRUPTED, CROSSING, DEAD_FLOW, LARGE, SORTS, UNMARKED, crossing_key
from hopsight.localizer.evidence.known import Known
from hopsight.localizer.evidence.link_counts import State
from hopsight.localizer.evidence.places import Places, add_crossings
from hopsight.topology.graph import LOWER, NONE, UPPER, is_above, ports_of

# Such a run is loss `number`. It was to leave by that `side` of the `node`, which is NONE if no switch copied it.
# `to_go` hops were left on its way out, with that node's. If not `is_routed`, it is a loopback that was routed home.
UNNAMED = np.dtype(
    [(name, "i8") for name in ("number", "node", "side", "to_go", "tor", "traffic")]
    + [("is_routed", "?"), ("is_marked", "?")],
    align=True,
)


@kernel
def find_unnamed(losses):
    """The UNNAMED of each. An unmarked probe is one only if its marked repeat was lost too."""
    found, filled = np.empty(len(losses), UNNAMED), 0
    for number, loss in enumerate(losses):
        hop, flags, outward = loss["last"] >> 1, loss["flags"], signed(loss["outward_hops"])
        is_placed = not flags & (UNMARKED | CORRUPTED) or flags == UNMARKED | DEAD_FLOW
        if not is_placed or loss["nic"] == NONE or loss["together"] != loss["arrived"] or hop + 1 >= loss["hops"]:
            continue
        if loss["path"][hop + 1] == NONE and (hop < 0 or loss["path"][hop] != NONE):
            run, filled = found[filled], filled + 1
            run["number"], run["node"] = number, loss["path"][hop] if hop >= 0 else NONE
            run["side"], run["to_go"] = LOWER if hop < loss["hops"] >> 1 else UPPER, outward - hop
            run["tor"], run["traffic"] = loss["path"][outward - 1], loss["traffic"]
            run["is_routed"], run["is_marked"] = loss["nic"] >= 0, not flags & UNMARKED
    return found[:filled]


def name_next_hop(
    places: Places, in_view: np.ndarray, losses: np.ndarray, runs: np.ndarray, node: int, side: int, now: float
) -> np.ndarray:
    """A copy of the losses, in which those UNNAMED `runs` went into that side of that switch. The marked ones are
    counted there. The analyzers could not do that, and the switch would seem to lose more than it was sent."""
    losses, marked = losses.copy(), losses[runs["number"][runs["is_marked"]]]
    losses["path"][runs["number"], (losses["last"][runs["number"]] >> 1) + 1] = node
    crossings, classes = np.zeros(len(marked), CROSSING), places.total.shape[1] // SORTS
    is_large = (marked["large"] > 0) & ((side == UPPER) | (marked["nic"] < 0))  # a reply is always small
    cells = SORTS * marked["traffic"].astype(int) + LARGE * is_large
    crossings["key"] = crossing_key(2 * (len(places.graph.peer) + node) + side, 1 - side, 0, classes) + cells
    crossings["probes"], crossings["runs"] = marked["probes"], marked["runs"]
    add_crossings(places, crossings, in_view, now)
    return losses


def go_round(known: Known, ancestors: np.ndarray, node: int, tors: np.ndarray) -> np.ndarray:
    """For each ToR: whether a link from that switch down towards it stops loopbacks, and is not dead. Routing then
    sends that switch none of its probes, so no count may put their loss there. Below a switch that ends no IP-in-IP
    every link looks so."""
    graph, ports = known.places.graph, ports_of(known.places.graph, node, LOWER)
    is_shut = np.isin(known.links["state"][ports], (State.blocked, State.shut)) & known.can_loop[node]
    pairs = ((lower, tor) for lower in graph.peer[ports][is_shut].tolist() for tor in np.unique(tors).tolist())
    return np.isin(tors, [tor for lower, tor in pairs if is_above.py_func(graph, ancestors, lower, tor)])
