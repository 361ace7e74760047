"""The switches and links that traffic among some hosts can cross. No I/O."""

from collections.abc import Iterable, Sequence
from typing import Any

import numpy as np

from hopsight.api.repair.wiring import Place, Wiring
from hopsight.ledger.repairs.happening import EVERYWHERE, Happening
from hopsight.topology.shortest import parted_among, ways_among
from hopsight.topology.tiers import tiers_of


class Paths:
    """Traffic between two racks takes the wiring's shortest ways. For one host, all its ways to the top count."""

    def __init__(self, wiring: Wiring, hosts: np.ndarray, uppers: Sequence[int] = ()) -> None:
        """`uppers` are further NICs, on switches above the racks."""
        self.wiring, fabric = wiring, wiring.fabric
        self.hosts = {wiring.hosts[host] for host in hosts.tolist()} | {fabric.upper_hosts[nic] for nic in uppers}
        self.nics = np.flatnonzero(np.isin(wiring.host_of_nic, hosts, kind="table"))
        self.is_crossed = np.zeros(len(fabric), bool)
        self.is_crossed[fabric.nic_switch[self.nics]] = True
        self.is_crossed[[fabric.number[fabric.upper_switches[nic]] for nic in uppers]] = True
        self.tors = np.flatnonzero(self.is_crossed)
        self.has_link = ways_among(wiring, self.tors).has_link if len(self.hosts) > 1 else self._to_the_top()
        self.is_crossed[wiring.lower[self.has_link]] = self.is_crossed[wiring.upper[self.has_link]] = True
        self.switches = {fabric.names[switch] for switch in np.flatnonzero(self.is_crossed).tolist()}

    def _to_the_top(self) -> np.ndarray:
        has_link = np.zeros(len(self.wiring.lower), bool)
        for tiers in tiers_of(self.wiring):
            is_reached = self.is_crossed.copy()
            for links in tiers.layers[::-1]:
                is_reached[tiers.upper[links[is_reached[tiers.lower[links]]]]] = True
            has_link |= is_reached[tiers.lower]
        return has_link

    def parted_by(self, places: Iterable[Place]) -> list[str]:
        """Two of their ToRs that have none of these paths to each other without those parts, if any."""
        wiring, size = self.wiring, len(self.wiring.fabric)
        is_there = np.ones(size + len(wiring.lower) + len(wiring.fabric.nic_host), bool)
        is_there[[at for place in places for at in wiring.positions(place)]] = False
        has_link = is_there[size:][: len(wiring.lower)] & is_there[wiring.lower] & is_there[wiring.upper]
        if has_link[self.has_link].all():
            return []
        pair = parted_among(wiring, self.tors, self.tors, self.has_link, has_link)
        return sorted(wiring.fabric.names[switch] for switch in pair or ())

    def crosses(self, place: Sequence[Any]) -> bool:
        """Of a place as a Happening has it."""
        switch, peer = place[:2]
        return peer in self.hosts or (switch in self.switches and (peer is None or peer in self.switches))

    def meets(self, happening: Happening) -> bool:
        return any(place[0] == EVERYWHERE or self.crosses(place) for place in happening.places)
