"""Which link took routed probes that were lost whole, where no copy and no loopback can show it.

Routing spreads them evenly over a switch's uplinks, and over a top switch's links down. If probes still come in by one
of those, none leaves by it, and about one link's share is being lost there, then those were sent its way. So they are
if a ToR's uplink carries fewer replies than the others, far beyond chance, and by just as many as are being lost.
"""

import math
from typing import NamedTuple

import numpy as np

from hopsight.cluster.messages import PINNED, SORTS
from hopsight.localizer.evidence.places import ENTERING, LEAVING, RUNS, Places
from hopsight.localizer.evidence.unnamed import find_unnamed, name_next_hop
from hopsight.localizer.tuning import ACTIVE_S, ENOUGH, KNOWN_MARGIN, RECENT_S, SIGMAS
from hopsight.topology.graph import NONE, UPPER, first_tor_of, ports_of


class Way(NamedTuple):
    """A way out of a switch."""

    node: int
    side: int
    traffic: int


class IdleUplinks:
    def __init__(self, places: Places, in_view: np.ndarray) -> None:
        self._places, self._in_view = places, in_view
        self._lost: dict[Way, tuple[float, float]] = {}  # runs, fading, and as of when
        self._short: dict[Way, tuple[int, float]] = {}  # the leaf that last got too few, and when

    def name(self, losses: np.ndarray, can_loop: np.ndarray, now: float) -> np.ndarray:
        """The same losses, with that link's far end as their next hop."""
        if not len(losses) or can_loop.all():
            return losses
        graph, found = self._places.graph, find_unnamed(losses)
        has_choice = (found["side"] == UPPER) | (found["to_go"] > 2)  # the last two hops down follow from the rack
        found = found[found["is_routed"] & (found["node"] != NONE) & has_choice]
        for way in sorted({*map(Way._make, found[["node", "side", "traffic"]].tolist())}):
            if (can_loop[way.node] & can_loop[graph.peer[ports_of(graph, way.node, way.side)]]).all():
                continue  # loopbacks test every such link
            runs = found[(found["node"] == way.node) & (found["side"] == way.side) & (found["traffic"] == way.traffic)]
            marked = runs[runs["is_marked"]]
            lost = self._lost_lately(way, now) + float(losses["runs"][marked["number"]].sum())
            self._lost[way] = lost, now
            peer = self._far_end(way, lost, now) if lost > ENOUGH / 2 else NONE
            short, short_at = self._short.get(way, (NONE, now))
            peer = short if (is_short := peer == NONE and now - short_at < ACTIVE_S) else peer
            if peer != NONE and not (can_loop[way.node] and can_loop[peer]):
                named = runs if is_short else marked
                losses = name_next_hop(self._places, self._in_view, losses, named, peer, 1 - way.side, now)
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


def _short_of(down: np.ndarray, up: np.ndarray, lost: float) -> int:
    """The one uplink that lacks so many replies. One that lacks probes too has a lossy mirror, or a smaller share."""
    short = (up.max() - up) * (down > down.max() / 2)
    port = int(short.argmax())
    is_shown = max((1 + SIGMAS) * math.sqrt(up.max()), lost / KNOWN_MARGIN) < short[port] < lost * KNOWN_MARGIN
    is_alone = (
        np.count_nonzero(short > lost / 2) == 1 and 1 - down[port] / down.max(initial=1) < lost / up.max(initial=1) / 2
    )
    return port if is_shown and is_alone else NONE
