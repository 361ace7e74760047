"""Flows whose paths are known, by which routed probes can be aimed where no loopback goes.

Of the probes to a rack, only one in hundreds crosses a given spine. But each lost probe of the baseline is sent again
to learn its path, and where switches hash, its flow keeps to that path. Nothing rests on that: every marked probe is
still counted where its own copies show it.
"""

import numpy as np

from hopsight.base.jit import hot, signed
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
        tables = self._legs, self._flows, self._tor, self._traced_at, self._family
        self._count = _learn(losses, in_fleet, self._families, float(now), self._count, *tables)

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


@hot
def _learn(losses, in_fleet, families, now, count, legs, flows, tors, traced_at, family):
    """Fills the next slots of the tables, which have had `count` flows so far. Returns the new count."""
    for number, loss in enumerate(losses):
        if loss["flags"] != UNMARKED or in_fleet[number]["nic"] < 0:
            continue
        slot, hops, count = count % FLOWS_KEPT, signed(loss["hops"]), count + 1
        for level in range(len(legs) - 2):
            for leg, hop in enumerate((level, hops - 1 - level)):
                legs[level + 1, leg, slot] = loss["path"][hop] if 2 * level < hops else NONE
        flows[slot, 0], flows[slot, 1] = in_fleet[number]["nic"], loss["key"]
        tors[slot] = in_fleet[number]["path"][signed(loss["outward_hops"]) - 1] + 1
        traced_at[slot], family[slot] = now, families[loss["traffic"]]
    return count
