"""The switches and links that traffic among some hosts can cross. No I/O."""

import operator
from collections.abc import Sequence
from functools import cache, reduce
from itertools import pairwise
from typing import Any

import numpy as np

from hopsight.api.repair.wiring import Wiring
from hopsight.ledger.repairs.happening import Happening


class Paths:
    """Traffic between two racks turns at the lowest switches that are above both. For one host, all above it counts."""

    def __init__(self, wiring: Wiring, hosts: np.ndarray) -> None:
        self.wiring, fabric = wiring, wiring.fabric
        self.hosts = {wiring.hosts[host] for host in hosts.tolist()}
        self.nics = np.flatnonzero(np.isin(wiring.host_of_nic, hosts, kind="table"))
        self.tors = np.unique(fabric.nic_switch[self.nics])
        self.is_crossed = wiring.above(self.tors)
        if len(hosts) > 1:
            self.is_crossed &= wiring.below([*self.tors, *self._turning_points()])
        self.has_link = self.is_crossed[wiring.upper] & self.is_crossed[wiring.lower]
        self.switches = {fabric.names[switch] for switch in np.flatnonzero(self.is_crossed).tolist()}

    def _turning_points(self) -> list[int]:
        """The switches that are above more of the racks than any one switch below them is."""
        wiring, turning = self.wiring, []
        racks = {tor: 1 << bit for bit, tor in enumerate(self.tors.tolist())}  # for each switch, a bit for each below

        @cache  # the leaves of a pod have the same below them, as have the spines of a plane
        def joined(lowers: tuple[int, ...]) -> tuple[int, bool]:
            each = {racks[lower] for lower in lowers}
            return (union := reduce(operator.or_, each)), union not in each

        for links in wiring.layers[::-1]:
            links = links[self.is_crossed[wiring.lower[links]]]
            links = links[np.argsort(wiring.upper[links], kind="stable")]
            starts, lowers = np.flatnonzero(np.diff(wiring.upper[links], prepend=-1)), wiring.lower[links].tolist()
            for upper, ends in zip(wiring.upper[links[starts]].tolist(), pairwise([*starts, len(links)]), strict=True):
                racks[upper], is_turning = joined(tuple(lowers[slice(*ends)]))
                turning += [upper] * is_turning
        return turning

    def crosses(self, place: Sequence[Any]) -> bool:
        """Of a place as a Happening has it."""
        switch, peer = place[:2]
        return peer in self.hosts or (switch in self.switches and (peer is None or peer in self.switches))

    def meets(self, happening: Happening) -> bool:
        return any(map(self.crosses, happening.places))
