"""Which uplink took replies that were lost on their way up, where no copy and no loopback can show it.

Routing spreads replies evenly over a ToR's uplinks. If probes still come down one of them, no reply goes up it, and
about one uplink's share of the replies is being lost there, then those are the ones that were sent its way. So they
are if one uplink carries fewer replies than the others, far beyond chance, and by just as many as are being lost.
"""

import math

import numpy as np

from hopsight.base.jit import kernel
from hopsight.cluster.messages import CORRUPTED, CROSSING, DEAD_FLOW, LARGE, PINNED, SORTS, UNMARKED, crossing_key
from hopsight.localizer.evidence.places import ENTERING, LEAVING, RUNS, Places, add_crossings
from hopsight.localizer.tuning import ACTIVE_S, ENOUGH, FEW, KNOWN_MARGIN, RECENT_S
from hopsight.topology.graph import LOWER, NONE, UPPER, ports_of


def count_at(places: Places, in_view: np.ndarray, node: int, side: int, losses: np.ndarray, now: float) -> None:
    """Routed probes that were sent into that side of a switch. The analyzers could not count them there, and it would
    seem to lose more than it was sent."""
    crossings, classes = np.zeros(len(losses), CROSSING), places.total.shape[1] // SORTS
    cells = SORTS * losses["traffic"].astype(int) + LARGE * ((losses["large"] > 0) & (side == UPPER))
    crossings["key"] = crossing_key(2 * (len(places.graph.peer) + node) + side, 1 - side, 0, classes) + cells
    crossings["probes"], crossings["runs"] = losses["probes"], losses["runs"]
    add_crossings(places, crossings, in_view, now)


class IdleUplinks:
    def __init__(self, places: Places, in_view: np.ndarray) -> None:
        self._places, self._in_view = places, in_view
        self._lost: dict[tuple[int, int], tuple[float, float]] = {}  # by node and class: runs, fading, and as of when
        self._short: dict[tuple[int, int], tuple[int, float]] = {}  # likewise: the leaf that last got too few, and when

    def name(self, losses: np.ndarray, can_loop: np.ndarray, now: float) -> np.ndarray:
        """The same losses, with that uplink's far end as their next hop."""
        if not len(losses) or can_loop.all():
            return losses
        if not len(which := _find_unnamed(self._places.graph, can_loop, losses)):
            return losses
        hop, is_repeat = losses["last"].astype(int) >> 1, losses["flags"] == UNMARKED | DEAD_FLOW
        losses, nodes = losses.copy(), losses["path"][which, hop[which]]
        for node, traffic in {*zip(nodes.tolist(), losses["traffic"][which].tolist(), strict=True)}:
            those = which[(nodes == node) & (losses["traffic"][which] == traffic)]
            those, repeats = those[~is_repeat[those]], those[is_repeat[those]]
            lost, at = self._lost.get((node, traffic), (0.0, now))
            lost = lost * math.exp((at - now) / RECENT_S) + float(losses["runs"][those].sum())
            self._lost[node, traffic] = lost, now
            leaf = self._far_end(node, traffic, lost, now) if lost > ENOUGH / 2 else NONE
            short, short_at = self._short.get((node, traffic), (NONE, now))
            leaf = short if (is_short := leaf == NONE and now - short_at < ACTIVE_S) else leaf
            if leaf != NONE and not (can_loop[node] and can_loop[leaf]):
                named = np.concatenate([those, repeats]) if is_short else those
                losses["path"][named, hop[named] + 1] = leaf
                count_at(self._places, self._in_view, leaf, LOWER, losses[those], now)
        return losses

    def _far_end(self, node: int, traffic: int, lost: float, now: float) -> int:
        places, routed = self._places, slice(SORTS * traffic, SORTS * traffic + PINNED)
        ports = np.array(ports_of(places.graph, node, UPPER))
        down, up = (
            RECENT_S * places.rates(places.of_port[ports, 0] + stage, now)[:, routed, RUNS].sum(axis=1)
            for stage in (ENTERING, LEAVING)
        )
        if (port := _short_of(down, up, lost)) != NONE:
            self._short[node, traffic] = int(places.graph.peer[ports[port]]), now
        is_idle = (down > down.max() / 2) & (up < up.max() / ENOUGH)
        is_its_share = up.max() / 2 < lost < 2 * up.max()
        return int(places.graph.peer[ports[is_idle][0]]) if is_its_share and np.count_nonzero(is_idle) == 1 else NONE


@kernel
def _find_unnamed(graph, can_loop, losses):
    """The runs of replies that were lost whole as they left a ToR, by an uplink that no copy shows, where loopbacks
    cannot test every uplink. A loopback needs IP-in-IP at both ends of a link."""
    is_found = np.zeros(len(losses), np.bool_)
    for number, loss in enumerate(losses):
        hop, flags = loss["last"] >> 1, loss["flags"]
        if loss["nic"] < 0 or hop != loss["outward_hops"] or loss["together"] != loss["arrived"]:
            continue
        node, is_placed = loss["path"][hop], not flags & (UNMARKED | CORRUPTED) or flags == UNMARKED | DEAD_FLOW
        if is_placed and loss["path"][hop + 1] == NONE != node:
            for port in range(graph.sides[2 * node + UPPER], graph.sides[2 * node + UPPER + 1]):
                is_found[number] |= not (can_loop[node] and can_loop[graph.peer[port]])
    return np.flatnonzero(is_found)


def _short_of(down: np.ndarray, up: np.ndarray, lost: float) -> int:
    """The one uplink that lacks so many replies. One that lacks probes too has a lossy mirror, or a smaller share."""
    short = (up.max() - up) * (down > down.max() / 2)
    port = int(short.argmax())
    is_shown = max((1 + FEW) * math.sqrt(up.max()), lost / KNOWN_MARGIN) < short[port] < lost * KNOWN_MARGIN
    is_alone = (
        np.count_nonzero(short > lost / 2) == 1 and 1 - down[port] / down.max(initial=1) < lost / up.max(initial=1) / 2
    )
    return port if is_shown and is_alone else NONE
