"""The switches and links that traffic among some hosts can cross. No I/O."""

from collections import defaultdict
from collections.abc import Iterable, Sequence
from functools import cached_property
from itertools import combinations
from typing import Any

import numpy as np

from hopsight.ledger.repairs.happening import EVERYWHERE, Happening
from hopsight.repair.unprobed_drains import without
from hopsight.repair.wiring import Place, Wiring
from hopsight.topology.shortest import parted_among
from hopsight.topology.tiers import tiers_of


class Paths:
    """Traffic between two racks takes the wiring's shortest ways. For one host, all its ways to the top count."""

    def __init__(
        self, wiring: Wiring, hosts: np.ndarray, uppers: Sequence[int] = (), others: Sequence[str] = ()
    ) -> None:
        """`uppers` are further NICs, on switches above the racks. `others` are hosts with ports that are not probed."""
        self.wiring, fabric = wiring, wiring.fabric
        self.hosts = {wiring.hosts[host] for host in hosts.tolist()} | {fabric.upper_hosts[nic] for nic in uppers}
        self.hosts.update(others)
        self.nics = np.flatnonzero(np.isin(wiring.host_of_nic, hosts, kind="table"))
        self.is_crossed = np.zeros(len(fabric), bool)
        self.is_crossed[fabric.nic_switch[self.nics]] = True
        unprobed = wiring.unprobed
        self._further = [(fabric.upper_hosts[nic], fabric.number[fabric.upper_switches[nic]]) for nic in uppers]
        self.upper_ports = [str(Place(fabric.names[switch], host)) for host, switch in self._further]
        self._further += [(host, switch) for host in others for switch in unprobed.switches_of[host]]
        self.is_crossed[[switch for _, switch in self._further if switch < len(fabric)]] = True
        self.tors = np.flatnonzero(self.is_crossed)
        self.has_link = wiring.links_among(self.tors) if len(self.hosts) > 1 else self._to_the_top()
        self.is_crossed[wiring.lower[self.has_link]] = self.is_crossed[wiring.upper[self.has_link]] = True
        links = self._listed_links() if unprobed.has_links or unprobed.has_side_links else np.zeros(0, int)
        self.unprobed = [Place(*unprobed.ends_of(link)) for link in links[links >= unprobed.first].tolist()]
        first_side = unprobed.side_links.start
        self.side_links = links[(first_side <= links) & (links < unprobed.first)] - first_side  # as `Wiring.sideways`
        self.has_link[links[links < first_side]] = True
        self.is_crossed[wiring.sideways[0][:, self.side_links]] = True
        if len(self.hosts) > 1:
            ends = unprobed.ends[:, links]
            self.is_crossed[ends[ends < len(fabric)]] = True
        self.switches = {fabric.names[switch] for switch in np.flatnonzero(self.is_crossed).tolist()}
        self.switches.update(end for link in self.unprobed for end in link if end in fabric.left_out)

    @cached_property
    def is_beside(self) -> np.ndarray:
        """For each switch, whether it lies above their ToRs, and no higher than these paths go. Any other path that an
        earlier topology gave them left these at such a switch, which was then wired otherwise."""
        level = self.wiring.fabric.level
        return np.asarray(self.wiring.above(self.tors) & (level >= level[self.is_crossed].min(initial=level.max())))

    def _listed_links(self) -> np.ndarray:
        """The shortest ways once side links and those that are not probed count too; routing may take any kind. For
        one host, such links at the switches above its ToRs."""
        unprobed = self.wiring.unprobed
        if len(self.hosts) > 1:
            return np.flatnonzero(
                unprobed.links_among(np.union1d(self.tors, [at for _, at in self._further]).astype(int))
            )
        uppers = np.setdiff1d(np.flatnonzero(self.is_crossed), self.tors)
        first = unprobed.side_links.start
        return first + np.flatnonzero(np.isin(unprobed.ends[:, first:], uppers).any(axis=0))

    def apart(self) -> list[str]:
        """Two of the hosts that no listed link joins, if any, as in two fabrics that only a prober is cabled to."""
        fabric, islands = self.wiring.fabric, self.wiring.unprobed.listed_islands
        if not islands.any():
            return []
        own = defaultdict[str, set[int]](set)
        for host, switch in (*((fabric.nic_host[n], fabric.nic_switch[n]) for n in self.nics.tolist()), *self._further):
            own[host].add(int(islands[switch]))
        kinds = {frozenset(reached): host for host, reached in reversed(own.items())}
        return next((sorted([kinds[a], kinds[b]]) for a, b in combinations(kinds, 2) if a.isdisjoint(b)), [])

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
        wiring, size, places = self.wiring, len(self.wiring.fabric), [*places]
        if len(self.side_links) and (pair := self._parted_sideways(places)):
            return sorted(wiring.unprobed.names[switch] for switch in pair)
        is_there = np.ones(size + len(wiring.lower) + len(wiring.fabric.nic_host), bool)
        is_there[[at for place in places for at in wiring.positions(place)]] = False
        has_link = is_there[size:][: len(wiring.lower)] & is_there[wiring.lower] & is_there[wiring.upper]
        if has_link[self.has_link].all():
            return []
        pair = parted_among(wiring, self.tors, self.tors, self.has_link, has_link)
        return sorted(wiring.fabric.names[switch] for switch in pair or ())

    def _parted_sideways(self, places: list[Place]) -> tuple[int, int] | None:
        unprobed = self.wiring.unprobed
        is_shut = ~without(self.wiring, places)[1]
        return unprobed.relying(self.tors, np.ones_like(is_shut), is_shut, is_shut)

    def crosses(self, place: Sequence[Any]) -> bool:
        """Whether the paths cross a place, given as a Happening has it."""
        switch, peer = place[:2]
        return peer in self.hosts or (switch in self.switches and (peer is None or peer in self.switches))

    def meets(self, happening: Happening) -> bool:
        return any(place[0] == EVERYWHERE or self.crosses(place) for place in happening.places)
