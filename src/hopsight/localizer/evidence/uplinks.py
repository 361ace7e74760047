"""Which link took routed probes that were lost whole, where no copy and no loopback can show it.

Routing spreads them evenly over a switch's uplinks, and over a top switch's links down. If probes still come in by one
of those, none leaves by it, and about one link's share is being lost there, then those were sent its way. So they are
if a ToR's uplink carries fewer replies than the others, far beyond chance, and by just as many as are being lost.
"""

import math
from typing import NamedTuple

import numpy as np

from hopsight.base.jit import kernel, signed
from hopsight.cluster.messages import CORRUPTED, CROSSING, DEAD_FLOW, LARGE, PINNED, SORTS, UNMARKED, crossing_key
from hopsight.localizer.evidence.places import ENTERING, LEAVING, RUNS, Places, add_crossings
from hopsight.localizer.tuning import ACTIVE_S, ENOUGH, KNOWN_MARGIN, RECENT_S, SIGMAS
from hopsight.topology.graph import LOWER, NONE, UPPER, first_tor_of, ports_of


class Way(NamedTuple):
    """Out of a switch."""

    node: int
    side: int
    traffic: int


def count_at(places: Places, in_view: np.ndarray, node: int, side: int, losses: np.ndarray, now: float) -> None:
    """Routed probes that were sent into that side of a switch. The analyzers could not count them there, and it would
    seem to lose more than it was sent."""
    crossings, classes = np.zeros(len(losses), CROSSING), places.total.shape[1] // SORTS
    is_large = (losses["large"] > 0) & ((side == UPPER) | (losses["nic"] < 0))  # a reply is always small
    cells = SORTS * losses["traffic"].astype(int) + LARGE * is_large
    crossings["key"] = crossing_key(2 * (len(places.graph.peer) + node) + side, 1 - side, 0, classes) + cells
    crossings["probes"], crossings["runs"] = losses["probes"], losses["runs"]
    add_crossings(places, crossings, in_view, now)


class IdleUplinks:
    def __init__(self, places: Places, in_view: np.ndarray) -> None:
        self._places, self._in_view = places, in_view
        self._lost: dict[Way, tuple[float, float]] = {}  # runs, fading, and as of when
        self._short: dict[Way, tuple[int, float]] = {}  # the leaf that last got too few, and when

    def name(self, losses: np.ndarray, can_loop: np.ndarray, now: float) -> np.ndarray:
        """The same losses, with that link's far end as their next hop."""
        if not len(losses) or can_loop.all():
            return losses
        if not len(which := _find_unnamed(self._places.graph, can_loop, losses)):
            return losses
        hop, is_repeat = losses["last"].astype(int) >> 1, losses["flags"] == UNMARKED | DEAD_FLOW
        losses, nodes = losses.copy(), losses["path"][which, hop[which]]
        sides, classes = np.where(hop[which] < losses["outward_hops"][which], LOWER, UPPER), losses["traffic"][which]
        for way in sorted({*map(Way, nodes.tolist(), sides.tolist(), classes.tolist())}):
            those = which[(nodes == way.node) & (sides == way.side) & (classes == way.traffic)]
            those, repeats = those[~is_repeat[those]], those[is_repeat[those]]
            lost = self._lost_lately(way, now) + float(losses["runs"][those].sum())
            self._lost[way] = lost, now
            peer = self._far_end(way, lost, now) if lost > ENOUGH / 2 else NONE
            short, short_at = self._short.get(way, (NONE, now))
            peer = short if (is_short := peer == NONE and now - short_at < ACTIVE_S) else peer
            if peer != NONE and not (can_loop[way.node] and can_loop[peer]):
                named = np.concatenate([those, repeats]) if is_short else those
                losses["path"][named, hop[named] + 1] = peer
                count_at(self._places, self._in_view, peer, 1 - way.side, losses[those], now)
        return losses

    def _lost_lately(self, way: Way, now: float) -> float:
        lost, at = self._lost.get(way, (0.0, now))
        return lost * math.exp((at - now) / RECENT_S)

    def _far_end(self, way: Way, lost: float, now: float) -> int:
        places, routed = self._places, slice(SORTS * way.traffic, SORTS * way.traffic + PINNED)
        ports = np.array(ports_of(places.graph, way.node, way.side))
        peers = places.graph.peer[ports]
        came, went = (
            RECENT_S * places.rates(places.of_port[ports, 0] + stage, now)[:, routed, RUNS].sum(axis=1)
            for stage in (ENTERING, LEAVING)
        )
        if way.node >= first_tor_of(places.graph) and (port := _short_of(came, went, lost)) != NONE:
            self._short[way] = int(peers[port]), now
        is_idle, is_in_use = went < went.max() / ENOUGH, came > came.max() / 2
        if np.count_nonzero(is_idle) == 1:  # one that is dead both ways carries nothing, but both of its ends lose
            back = self._lost_lately(Way(int(peers[is_idle][0]), 1 - way.side, way.traffic), now)
            is_in_use |= max(came.max(), ENOUGH) / 2 < back < 2 * came.max()
        found, is_its_share = peers[is_idle & is_in_use], went.max() / 2 < lost < 2 * went.max()
        return int(found[0]) if is_its_share and len(found) == 1 else NONE


@kernel
def _find_unnamed(graph, can_loop, losses):
    """The routed runs that were lost whole as they left a switch, by a link that no copy shows, where loopbacks cannot
    test every such link. A loopback needs IP-in-IP at both ends. The last two hops down follow from the rack."""
    is_found = np.zeros(len(losses), np.bool_)
    for number, loss in enumerate(losses):
        hop, flags, outward = loss["last"] >> 1, loss["flags"], signed(loss["outward_hops"])
        has_choice = 0 <= hop < outward - 2 or outward <= hop < signed(loss["hops"]) - 1
        if loss["nic"] < 0 or not has_choice or loss["together"] != loss["arrived"]:
            continue
        node, is_placed = loss["path"][hop], not flags & (UNMARKED | CORRUPTED) or flags == UNMARKED | DEAD_FLOW
        if is_placed and loss["path"][hop + 1] == NONE != node:
            side = 2 * node + (LOWER if hop < outward else UPPER)
            for port in range(graph.sides[side], graph.sides[side + 1]):
                is_found[number] |= not (can_loop[node] and can_loop[graph.peer[port]])
    return np.flatnonzero(is_found)


def _short_of(down: np.ndarray, up: np.ndarray, lost: float) -> int:
    """The one uplink that lacks so many replies. One that lacks probes too has a lossy mirror, or a smaller share."""
    short = (up.max() - up) * (down > down.max() / 2)
    port = int(short.argmax())
    is_shown = max((1 + SIGMAS) * math.sqrt(up.max()), lost / KNOWN_MARGIN) < short[port] < lost * KNOWN_MARGIN
    is_alone = (
        np.count_nonzero(short > lost / 2) == 1 and 1 - down[port] / down.max(initial=1) < lost / up.max(initial=1) / 2
    )
    return port if is_shown and is_alone else NONE
