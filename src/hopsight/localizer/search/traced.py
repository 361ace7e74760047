"""Flows whose paths are known, by which routed probes can be aimed where no loopback goes.

Of the probes to a rack, only one in hundreds crosses a given spine. But each lost probe of the baseline is sent again
to learn its path, and where switches hash, its flow keeps to that path. Nothing rests on that: every marked probe is
still counted where its own copies show it.
"""

import numpy as np

from hopsight.cluster.messages import SORTS, UNMARKED
from hopsight.localizer.search.aim import Aim
from hopsight.localizer.tuning import LEAST_EVENTS, RECENT_S, SILENT_S
from hopsight.plan.site import Site
from hopsight.topology.graph import DOWN, NONE, UP

FLOWS_KEPT = 1 << 14  # derived: several seconds of what a large fleet's background loses
MOST_FLOWS = 16  # derived: for one stream, so that each NIC's share of a suspect's probes fits under `nic_cap`
LEAST_FLOWS = 3  # chosen: fewer would meet too few of a suspect's links, and too few hosts. One will do for a control

Flows = tuple[tuple[int, int], ...]  # each one's NIC, by the fleet's number, and its key


class TracedFlows:
    """A flow's way down and its reply's way up are kept as two legs, each from the top level to the ToR."""

    def __init__(self, site: Site) -> None:
        self._site, self._count, self._random = site, 0, np.random.default_rng(0)
        self._legs = np.full((site.fabric.levels + 2, 2, FLOWS_KEPT), NONE, np.int32)  # with NONE beyond both ends
        self._flows, self._family = np.zeros((FLOWS_KEPT, 2), np.int64), np.zeros(FLOWS_KEPT, np.uint8)
        self._tor, self._traced_at = np.zeros(FLOWS_KEPT, np.int32), np.full(FLOWS_KEPT, -np.inf)
        self._families = np.array([traffic.family for traffic in site.probing.classes.values()])
        self._chosen, self._chosen_at = dict[tuple[int, ...], Flows](), -np.inf

    def add(self, losses: np.ndarray, in_fleet: np.ndarray, now: float) -> None:
        """Learns paths from losses whose repeats got through. `in_fleet` are the same by the fleet's numbers."""
        if now > self._chosen_at + RECENT_S:
            self._chosen, self._chosen_at = {}, now
        which = np.flatnonzero((losses["flags"] == UNMARKED) & ((nics := in_fleet["nic"]) >= 0))
        slots, self._count = (self._count + np.arange(len(which))) % FLOWS_KEPT, self._count + len(which)
        levels, hops = np.arange(len(self._legs) - 2)[:, None], losses["hops"][which].astype(int)
        for leg, hop in enumerate((levels, hops - 1 - levels)):
            self._legs[1:-1, leg, slots] = np.where(2 * levels < hops, losses["path"][which, hop], NONE)
        self._flows[slots, 0], self._flows[slots, 1] = nics[which], losses["key"][which]
        self._tor[slots], self._traced_at[slots] = in_fleet["path"][which, losses["outward_hops"][which] - 1] + 1, now
        self._family[slots] = self._families[losses["traffic"][which]]

    def through(self, node: int, aim: Aim, but: int = NONE) -> Flows:
        """Some flows that cross that switch as the aim says, and not `but`; none if too few are known. The same are
        given for RECENT_S. Each family of addresses is hashed its own way."""
        if (asked := (node, aim.way, aim.port, int(self._families[aim.cell // SORTS]), but)) not in self._chosen:
            self._chosen[asked] = self._choose(*asked)
        return self._chosen[asked]

    def _choose(self, node: int, way: int, port: int, family: int, but: int) -> Flows:
        """Picks flows spread over the switch's links, since most of those that were lost may have taken one. The very
        latest are always among them, so that such a link is tried too."""
        graph, level = self._site.graph, self._site.graph.level[node] + 1
        legs, slots = np.divmod(np.flatnonzero(self._legs[level] == node), FLOWS_KEPT)
        neighbours = self._legs[level - 1 : level + 2 : 2, legs, slots]  # above, and below
        is_like = (self._family[slots] == family) & ((legs == (way == UP)) | (way not in (DOWN, UP)))
        if but != NONE:
            is_like &= (self._legs[..., slots] != but).all(axis=(0, 1))
        if port != NONE:
            is_like &= (neighbours == graph.peer[port]).any(axis=0)
        is_like &= ~self._are_to_lossy_racks(slots)
        newest = np.flatnonzero(is_like)[np.argsort((self._count - 1 - slots[is_like]) % FLOWS_KEPT)]
        for peers, links in zip(neighbours, np.diff(graph.sides[2 * node :][:3]).tolist(), strict=True):
            if port == NONE or graph.peer[port] not in peers:
                has_choice = links > 1 and (peers != NONE).any()  # no path names its prober
                runner_up = np.sort(np.bincount(peers[newest] + 1, minlength=2))[-2] if has_choice else np.inf
                most = min(2 * np.ceil(MOST_FLOWS / links), max(runner_up, 1))
                newest = newest[_repeats_before(peers[newest]) < most]
        self._random.shuffle(newest[LEAST_FLOWS:])
        flows = dict(self._flows[slots[newest[:MOST_FLOWS]]].tolist())
        return tuple(flows.items()) if len(flows) >= LEAST_FLOWS or but != NONE else ()

    def _are_to_lossy_racks(self, slots: np.ndarray) -> np.ndarray:
        """For each of those flows: whether its rack has lately lost far more other flows than is usual. Such racks give
        most of the flows, and more probes there would take the few copies that their own trials need."""
        is_recent = self._traced_at > self._chosen_at - SILENT_S
        is_recent[slots] = False
        lately = np.bincount(self._tor, is_recent)
        usual = np.median(lately[np.bincount(self._tor) > 0])
        return np.asarray(lately[self._tor[slots]] >= LEAST_EVENTS - 1 + 2 * usual)


def _repeats_before(values: np.ndarray) -> np.ndarray:
    """For each value, how often it has come before."""
    order, counts = np.argsort(values, kind="stable"), np.zeros(len(values), np.int64)
    counts[order] = np.arange(len(values)) - np.searchsorted(values[order], values[order])
    return counts
