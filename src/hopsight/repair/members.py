"""How many cables of each bundle are up, by the link states in the operator's Prometheus; or see `gnmi/cables.py`.

No probe shows that: a bundle's hash goes round a member that is down.
"""

from collections.abc import Iterable, Mapping
from typing import NamedTuple

import numpy as np

from hopsight.repair.port_counters import Prometheus
from hopsight.repair.wiring import Place, Wiring
from hopsight.topology.cabling import spread
from hopsight.topology.tiers import tiers_of

MOST_BUNDLES = 500  # chosen: so that one query names a few thousand ports at most
MOST_LEGS = 400  # chosen: of bonds, whose counters are read for one drain
UNDATED = (
    "Your Prometheus shows neither the time at which those states were sampled nor a counter that moves, so its "
    "exporter may be repeating old values"
)


class Cables(NamedTuple):
    """The cables of one bundle that carries traffic, of one leg of a bond, or of a switch with no listed host."""

    most: int  # how many may be up
    up: list[list[float]]  # for each of its ends: when each member was last seen to be up, by the monotonic clock
    source: str = "your Prometheus"
    lacks: str = ""  # a sentence on what the source failed to tell, if the operator can mend that
    down_at: float = -np.inf  # of such a switch: when every neighbour was last seen to have its ports to it down

    def least(self, since: float) -> int:
        return min(self.most, max(1, *(sum(at >= since for at in end) for end in self.up)))


Members = Mapping[Place, Cables]
UNKNOWN: Members = {}


def members_near(source: Prometheus | None, wiring: Wiring, drained: Iterable[Place]) -> Members:
    """The members of the bundles that the drain may rely on, those nearest to the racks first."""
    if not source or not (bundles := [*map(wiring.place_of_link, bundles_near(wiring, drained))]):
        return {}
    ends = {
        bundle: [[(near, port) for port in wiring.interfaces(near, far)] for near, far in (pair, pair[::-1])]
        for bundle in bundles
        for pair in [(bundle.switch, str(bundle.peer))]
    }
    links, sampled_at = source.links({port for both in ends.values() for end in both for port in end}, wiring)
    found = {}
    for bundle, both in ends.items():
        most = max(1, min(sum(links.get(port) in ("up", None) for port in end) for end in both))
        up = [[sampled_at.get(port, -np.inf) for port in end if links.get(port) == "up"] for end in both]
        is_undated = any(links.get(port) == "up" and port not in sampled_at for end in both for port in end)
        found[bundle] = Cables(most, up, lacks=UNDATED * is_undated)
    return found


def cables_of(wiring: Wiring, members: Members, since: float) -> tuple[np.ndarray, np.ndarray]:
    """For each link: how many of its cables have been seen to be up since then, and how many may be."""
    least, most = np.ones_like(wiring.cables), wiring.cables.copy()
    for bundle, cables in members.items():
        if (link := wiring.link(bundle.switch, str(bundle.peer))) is not None:
            least[link], most[link] = np.minimum([cables.least(since), cables.most], wiring.cables[link])
    return least, most


def dead_ends_near(wiring: Wiring, drained: Iterable[Place]) -> list[str]:
    """The switches with no listed host whose paths the drain may take."""
    number = wiring.fabric.number
    ends = [number[end] for place in drained for end in place if end and end in number]
    is_below = np.any([tiers.below(ends) for tiers in tiers_of(wiring)], axis=0)
    return [wiring.fabric.names[at] for at in np.flatnonzero(is_below & wiring.is_dead_end)[:MOST_BUNDLES].tolist()]


def bundles_near(wiring: Wiring, drained: Iterable[Place]) -> list[int]:
    number, found = wiring.fabric.number, dict[int, None]()
    ends = [number[end] for place in drained for end in place if end and end in number]
    for tiers in tiers_of(wiring):
        below = np.flatnonzero(tiers.below(ends)).tolist()
        is_on_a_path = spread(len(wiring.fabric), below, tiers.layers[::-1], tiers.lower, tiers.upper)
        for links in tiers.layers[::-1]:
            found |= dict.fromkeys(links[is_on_a_path[tiers.lower[links]] & (wiring.cables[links] > 1)].tolist())
    return [*found][:MOST_BUNDLES]
