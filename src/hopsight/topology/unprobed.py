"""The links, switches and hosts that a topology lists and no probe reaches. Traffic still crosses them. No I/O."""

from collections import Counter, defaultdict
from collections.abc import Iterable
from functools import cached_property

import numpy as np

from hopsight.topology.cabling import Cabling
from hopsight.topology.shortest import islands_of, links_among, neighbourhoods_of, relying_among
from hopsight.topology.watchable import PEER_LINKS, has_unprobed_hosts

LINKS_LOST = "the stored topology does not say where its links that are not probed lie. Apply the topology again"
PORTS_LOST = "the stored topology does not say which servers have ports that are not probed. Apply the topology again"


class Unprobed:
    """The cabling with what is not probed. Its switches are the fabric's and then those that are left out. Its links
    are the cabling's, then the side links, and then those that are not probed. Parallel links are one."""

    def __init__(self, cabling: Cabling) -> None:
        fabric = cabling.fabric
        # It must not hold the cabling, which holds it: a replaced topology would stay until the next full collection.
        self._probed, self.names = len(fabric), fabric.names + fabric.left_out
        self._has_probed_hosts = cabling.has_hosts
        self.number = {name: number for number, name in enumerate(self.names)} if fabric.left_out else fabric.number
        self.ports = defaultdict[str, list[tuple[str, str]]](list)  # by switch: each one's interface and peer
        self.switches_of = defaultdict[str, list[int]](list)  # by host: where it has a port that is not probed
        pairs = set[tuple[int, ...]]()
        rows = fabric.unprobed_switches, fabric.unprobed_interfaces, fabric.unprobed_peers
        for switch, interface, peer in zip(*rows, strict=True):
            self.ports[switch].append((interface, peer))
            if peer in self.number:
                pairs.add(tuple(sorted((self.number[switch], self.number[peer]))))
            else:
                self.switches_of[peer].append(self.number[switch])
        for switch, host in zip(fabric.upper_switches, fabric.upper_hosts, strict=True):
            self.ports[switch].append((host, host))  # those are probed only together, and their names are not kept
        sideways = [*map(tuple, cabling.sideways[0].T.tolist())]
        self.side_links = slice(len(cabling.lower), len(cabling.lower) + len(sideways))
        self.first = self.side_links.stop  # the first link that is not probed
        self._link = {pair: at for at, pair in enumerate([*sideways, *sorted(pairs)], self.side_links.start)}
        self.ends = np.hstack([[cabling.lower, cabling.upper], np.array([*self._link], int).reshape(-1, 2).T])
        self.has_links, self.has_side_links = bool(pairs), bool(sideways)
        # Earlier releases stored only a sentence about such links.
        said = fabric.left_out or any(sentence.startswith(PEER_LINKS) for sentence in fabric.untested)
        self.are_links_lost = bool(said and not pairs)
        self.are_ports_lost = bool(has_unprobed_hosts(fabric.untested) and not fabric.unprobed_peers)

    def link(self, one: str, other: str) -> int | None:
        """The number of a side link, or of one that is not probed; None for any other."""
        return self._link.get(tuple(sorted(self.number.get(name, -1) for name in (one, other))))

    def ends_of(self, link: int) -> tuple[str, str]:
        return self.names[self.ends[0, link]], self.names[self.ends[1, link]]

    def neighbours_of(self, switch: int) -> set[str]:
        """The switches to which it has a side link, or a link that is not probed."""
        ends = self.ends[:, self.side_links.start :]
        return {self.names[peer] for peer in ends[::-1][ends == switch].tolist()}

    @cached_property
    def has_hosts(self) -> np.ndarray:
        has_hosts = np.append(self._has_probed_hosts, np.zeros(len(self.names) - self._probed, bool))
        has_hosts[[switch for switches in self.switches_of.values() for switch in switches]] = True
        return has_hosts

    def islands(self, has_link: np.ndarray | slice = slice(None)) -> np.ndarray:
        """For each switch, a number that it shares with just those to which the links join it."""
        return islands_of(len(self.names), self.ends[:, has_link])

    @cached_property
    def listed_islands(self) -> np.ndarray:
        return self.islands()

    @cached_property
    def buildings(self) -> np.ndarray:
        """What `islands` gives, by the links between levels alone."""
        return self.islands(slice(self.side_links.start))

    def links_among(self, switches: np.ndarray) -> np.ndarray:
        """For each link, whether a shortest way between two of the switches takes it."""
        is_searched = ~self._joins_twins(np.ones(self.ends.shape[1], bool))
        has_link = np.logical_and(*np.isin(self.ends, switches))
        has_link[is_searched] |= links_among(len(self.names), self.ends[:, is_searched], switches)
        return np.asarray(has_link)

    def relying(
        self, switches: np.ndarray, has_link: np.ndarray, is_taken: np.ndarray, is_unsure: np.ndarray | bool = False
    ) -> tuple[int, int] | None:
        """Two of the switches that lose a shortest way with the links that are taken, had one that is not probed, and
        keep none that is. Those that are `is_unsure` count as not probed."""
        has_link = has_link & ~self._joins_twins(has_link)
        is_unprobed = (np.arange(len(has_link)) >= self.first) | is_unsure
        if not ((has_link & is_unprobed).any() and (has_link & is_taken).any()):
            return None
        return relying_among(
            len(self.names), self.ends[:, has_link], switches, is_unprobed[has_link], is_taken[has_link]
        )

    def _joins_twins(self, has_link: np.ndarray) -> np.ndarray:
        """For each link, whether it is not probed and its ends have the same other neighbours, as a pair of ToRs does.
        It is then on no shortest way but that between its own ends. Without those, all the ToRs of a pod are alike."""
        is_so, own = np.zeros(len(has_link), bool), self.ends[:, self.first :]
        counts = Counter(own[:, has_link[self.first :]].ravel().tolist())
        sums = neighbourhoods_of(len(self.names), self.ends[:, : self.first][:, has_link[: self.first]])
        is_alone = ~np.isin(own, [switch for switch, count in counts.items() if count > 1]).any(axis=0)
        is_so[self.first :] = is_alone & (sums[own[0]] == sums[own[1]])
        return is_so

    def hosts_behind(self, switches: Iterable[int]) -> set[str]:
        """The hosts with a port that is not probed on one of the switches, or on a left-out switch that hangs from
        one."""
        if not self.switches_of:
            return set()
        is_behind, probed = np.isin(np.arange(len(self.names)), [*switches]), self._probed
        islands = self.islands(np.logical_and(*(self.ends >= probed)))
        near, far = self.ends[:, self.first :]
        is_behind |= np.isin(islands, islands[far[is_behind[near] & (far >= probed)]])
        return {host for host, own in self.switches_of.items() if is_behind[own].any()}
