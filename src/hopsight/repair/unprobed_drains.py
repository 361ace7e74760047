"""What a drain does to the traffic that crosses links and switches which are listed, and not probed. No I/O.

Such a link may be in use, so a drain that takes the last one is unsafe. It may be dead, so no drain is safe by it.
"""

from collections.abc import Collection, Iterable

import numpy as np

from hopsight.repair.wiring import Place, Wiring
from hopsight.status.wording import listed
from hopsight.topology.unprobed import LINKS_LOST


def without(wiring: Wiring, places: Iterable[Place]) -> tuple[np.ndarray, np.ndarray]:
    """For each switch, and for each link, as `Unprobed` numbers them: whether it is still there."""
    unprobed = wiring.unprobed
    has_switch, has_link = np.ones(len(unprobed.names), bool), np.ones(unprobed.ends.shape[1], bool)
    for switch, peer in places:
        if not peer and switch in unprobed.number:
            has_switch[unprobed.number[switch]] = False
        elif peer:
            links = wiring.link(switch, peer), unprobed.link(switch, peer)
            has_link[[link for link in links if link is not None]] = False
    return has_switch, has_link & has_switch[unprobed.ends].all(axis=0)


class UnprobedDrain:
    def __init__(self, wiring: Wiring, asked: Collection[Place], lacking: Iterable[Iterable[Place]]) -> None:
        """The drain is judged beside each set of parts in `lacking`."""
        self._wiring, self._unprobed, self._asked = wiring, wiring.unprobed, asked
        self._stays, has_link = without(wiring, asked)
        self._is_taken = ~has_link
        has_links = self._unprobed.has_links or self._unprobed.has_side_links
        others = {frozenset(places).difference(asked) for places in lacking} if has_links else set()
        self._cases = [without(wiring, places) for places in sorted(others, key=len)]

    def danger(self) -> str | None:
        unprobed = self._unprobed
        for host, switches in unprobed.switches_of.items():
            is_kept = (self._stays[at] and Place(unprobed.names[at], host) not in self._asked for at in switches)
            if not (any(is_kept) or host in self._wiring.host_number or host in self._wiring.fabric.upper_hosts):
                return f"it cuts off {host}, which is not probed"
        for has_switch, has_link in self._cases:
            racks = np.flatnonzero(unprobed.has_hosts & has_switch & self._stays)
            before, after = (unprobed.islands(links)[racks] for links in (has_link, has_link & ~self._is_taken))
            _, firsts, islands = np.unique(before, return_index=True, return_inverse=True)
            for at in np.flatnonzero(after != after[firsts[islands]]):
                pair = (unprobed.names[racks[each]] for each in (firsts[islands[at]], at))
                return "{} and {} would have no sound path to each other".format(*pair)
        return None

    def doubt(self) -> str | None:
        unprobed, fabric = self._unprobed, self._wiring.fabric
        if unprobed.are_links_lost:
            return LINKS_LOST
        if own := [str(place) for place in self._asked if self._wiring.is_unprobed(place)]:
            return f"no probe shows what crosses {listed(own)}, or that another way works"
        near, far = unprobed.ends[:, unprobed.first :]
        near, far = (ends[far >= len(fabric)] for ends in (near, far))  # of the links to switches that are left out
        for switch in far[~self._stays[near]].tolist():
            return f"it takes a link to {unprobed.names[switch]}, which is not probed"
        # A switch that hangs from racks keeps what they keep. One that hangs from another has no such warrant.
        is_end = np.append(self._wiring.is_edge, np.zeros(len(fabric.left_out), bool))
        is_end[far[(near < len(fabric)) & ~is_end[near]]] = True
        for has_switch, has_link in self._cases:
            if pair := unprobed.relying(np.flatnonzero(is_end & has_switch & self._stays), has_link, self._is_taken):
                both = " and ".join(unprobed.names[switch] for switch in pair)
                return f"the traffic between {both} would rely on links that are not probed"
        return None
