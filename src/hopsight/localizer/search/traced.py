"""Flows whose paths are known, by which routed probes can be aimed where no loopback goes.

Of the probes to a rack, only one in hundreds crosses a given spine. But each lost probe of the baseline is sent again
to learn its path, and where switches hash, its flow keeps to that path. Nothing rests on that: every marked probe is
still counted where its own copies show it.
"""

import numpy as np

from hopsight.cluster.messages import SORTS, UNMARKED
from hopsight.localizer.search.aim import Aim
from hopsight.plan.site import Site
from hopsight.topology.graph import DOWN, NONE, UP

FLOWS_KEPT = 1 << 14  # derived: several seconds of what a large fleet's background loses
MOST_FLOWS = 16  # derived: for one stream, so that each NIC's share of a suspect's probes fits under `nic_cap`
LEAST_FLOWS = 3  # chosen: fewer would meet too few of a switch's links, and too few hosts


class TracedFlows:
    def __init__(self, site: Site) -> None:
        self._site, self._count, self._random = site, 0, np.random.default_rng(0)
        self._paths = np.full((2 * site.fabric.levels + 1, FLOWS_KEPT), NONE, np.int32)  # by hop, from the prober's
        self._flows, self._traffic = np.zeros((FLOWS_KEPT, 2), np.int64), np.zeros(FLOWS_KEPT, np.uint8)
        self._families = np.array([traffic.family for traffic in site.probing.classes.values()])

    def add(self, losses: np.ndarray, nics: np.ndarray) -> None:
        """`nics` has the fleet's number for each one's NIC. A flow whose repeat was lost too is left out."""
        which = np.flatnonzero((losses["flags"] == UNMARKED) & (nics >= 0))
        slots, self._count = (self._count + np.arange(len(which))) % FLOWS_KEPT, self._count + len(which)
        hops = np.arange(len(self._paths) - 1)
        self._paths[1:, slots] = np.where(hops < losses["hops"][which, None], losses["path"][which][:, hops], NONE).T
        self._flows[slots, 0], self._flows[slots, 1] = nics[which], losses["key"][which]
        self._traffic[slots] = losses["traffic"][which]

    def through(self, node: int, aim: Aim, but: int = NONE) -> tuple[tuple[int, int], ...]:
        """The NIC and key of some flows that cross that switch as the aim says, and not `but`; none if too few are
        known. They are spread over its links, since most of those that were lost may have taken one."""
        graph = self._site.graph
        hops, slots = np.nonzero(self._paths[:-1] == node)
        neighbours = np.array([self._paths[hops - 1, slots], self._paths[hops + 1, slots]])
        is_like = (hops == graph.level[node] + 1) == (aim.way == DOWN) if aim.way in (DOWN, UP) else hops > 0
        is_like &= self._families[self._traffic[slots]] == self._families[aim.cell // SORTS]  # each hashes its own way
        if but != NONE:
            is_like &= (self._paths[:, slots] != but).all(axis=0)
        if aim.port != NONE:
            is_like &= (neighbours == graph.peer[aim.port]).any(axis=0)
        newest = np.flatnonzero(is_like)[np.argsort((self._count - 1 - slots[is_like]) % FLOWS_KEPT)]
        for peers in neighbours:
            newest = newest[_repeats_before(peers[newest]) < self._most_by(node, peers[newest], aim.port)]
        chosen = self._random.permutation(newest)[:MOST_FLOWS]
        flows = dict(self._flows[slots[chosen]].tolist())
        return tuple(flows.items()) if len(flows) >= LEAST_FLOWS else ()

    def _most_by(self, node: int, peers: np.ndarray, port: int) -> np.ndarray:
        """How many flows may take its link to each of those: twice that link's share, or all if it is the aim's."""
        graph = self._site.graph
        links = np.diff(graph.sides[2 * node :][:3])[(graph.level[peers] > graph.level[node]) * 1]
        return np.where((port != NONE) & (peers == graph.peer[port]), np.inf, 2 * np.ceil(MOST_FLOWS / links))


def _repeats_before(values: np.ndarray) -> np.ndarray:
    """For each value, how often it has come before."""
    order, counts = np.argsort(values, kind="stable"), np.zeros(len(values), np.int64)
    counts[order] = np.arange(len(values)) - np.searchsorted(values[order], values[order])
    return counts
