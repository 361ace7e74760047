"""Losses whose path has a switch above the racks that their decider's version of the topology lacks.

Such a probe counts at its other hops. Without its loss, a fault there would seem quieter, and to spare some links. So
the loss is kept if it was well away from the new switch. It is flagged, and no alert lists it.
"""

import numpy as np

from hopsight.cluster.messages import BY_NEW_SWITCH, UNMARKED
from hopsight.plan.rounds import pick
from hopsight.topology.graph import NONE, Graph, first_tor_of, ports_of
from hopsight.topology.renumbering import Renumbering, renumbered


def losses_in(change: Renumbering, losses: np.ndarray) -> np.ndarray:
    """The losses with their paths in the target version's numbers. On a routed probe's, a new switch becomes a hop that
    no copy showed. Links are judged by a loopback's whole route, so there a switch with the same neighbours stands
    in."""
    if change.keeps_links or not len(losses):
        return losses
    hops, last_hop = np.arange(losses["path"].shape[1]), (losses["last"] >> 1).astype(np.int64)[:, None]
    paths = np.where(hops < losses["hops"][:, None], losses["path"], NONE)
    found = renumbered(change.nodes, paths)
    is_new = (found == NONE) & (paths != NONE)
    is_tor = paths >= first_tor_of(change.source)
    is_at_tor = np.take_along_axis(is_tor, last_hop.clip(0), axis=1)
    may_have_lost = (last_hop - is_at_tor <= hops) & (hops <= last_hop + 1) | (losses["flags"] & UNMARKED > 0)[:, None]
    is_kept = ~(is_new & (may_have_lost | is_tor)).any(axis=1) & ~change.lacks_a_link_of(paths)
    for row, hop in np.argwhere(is_new & (is_kept & (losses["nic"] < 0))[:, None]).tolist():
        if hop == last_hop[row, 0] - 1:  # a stand-in's link would be blamed. An unnamed hop is taken for one above
            is_kept[row] &= change.source.level[paths[row, hop]] < change.source.level[paths[row, hop + 1]]
            continue
        path = found[row, : losses["hops"][row]]
        beside = [*path[max(hop - 1, 0) : hop], *path[hop + 1 : hop + 2]]
        path[hop] = _stand_in(change.target, change.source.level[paths[row, hop]], beside)
        is_kept[row] &= path[hop] != NONE
    losses = pick(losses, is_kept)
    losses["path"] = found[is_kept]
    losses["flags"][is_new[is_kept].any(axis=1)] |= BY_NEW_SWITCH
    return losses


def _stand_in(graph: Graph, level: int, beside: list[int]) -> int:
    """A switch of that level that links to all of those; or NONE."""
    if not beside or NONE in beside:
        return NONE
    peers = set.intersection(*({*graph.peer[ports_of(graph, node)].tolist()} for node in beside))
    return int(min((peer for peer in peers if peer < len(graph.level) and graph.level[peer] == level), default=NONE))
