"""Keeps streams of marked probes within what the policers on their way let through."""

import weakref
from collections.abc import Sequence
from functools import lru_cache, partial

import numpy as np

from hopsight.localizer.evidence.evidence import Evidence
from hopsight.localizer.evidence.policers import COPIES, LOOPBACKS, REPLIES
from hopsight.localizer.search.streams import CROSSING, ROUTED, TRACED, ZIGZAG, ZIGZAG_VISITS, Stream
from hopsight.localizer.tuning import LIMIT_SHARE, SMALL_SHARE, WATCH_RATE
from hopsight.topology.fabric import EGRESS_ALL, EGRESS_EDGE
from hopsight.topology.graph import LOWER, UPPER, ports_of

LEAST_LOOPED = WATCH_RATE / 2  # chosen: loopbacks go round a switch that lets fewer through, and leave its limit alone
GUEST_SHARE = 0.15  # chosen: few cells have trials that cross one switch at a time
ROUNDS = 3  # in each, what one stream cannot use goes to the others
# The mirrors whose limits a stream heeds: none; those next to its switch; and the suspects' too.
NO_MIRROR, NEAR_MIRRORS, SUSPECTS_MIRRORS = range(3)

Visits = tuple[np.ndarray, np.ndarray]  # switches, and how often a probe crosses each on average


class Room:
    def __init__(self, evidence: Evidence) -> None:
        site, self._evidence, self._graph = evidence.site, evidence, evidence.site.graph
        self._copies = np.append(1 + (site.fabric.egress == EGRESS_ALL), np.ones(site.nodes - len(site.fabric)))
        self._copies_to_hosts, tors = np.zeros(site.nodes), slice(site.fabric.first_tor, len(site.fabric))
        self._copies_to_hosts[tors] = site.fabric.egress[tors] == EGRESS_EDGE  # one more, of a routed probe
        own = weakref.proxy(self)  # a cycle would keep the evidence long after it was dropped
        self._above = lru_cache(4096)(partial(Room._spread_up, own))
        self._visits = lru_cache(4096)(partial(Room._count_visits, own))
        self._left = np.zeros((0, 0))
        self._known_loads: dict[tuple[int, int, int], tuple[np.ndarray, np.ndarray]] = {}
        self._loads_for: list[bytes] = []  # the limited switches by which those were worked out

    def reset(self, suspects: list[int], tried_elsewhere: Sequence[int] = ()) -> None:
        """Starts a new share-out of what each policer allows, for these suspects. A mirror's limit matters only at one
        of those, or next to a stream's own switch; elsewhere missing copies cost little. It also matters at other
        cells' suspects, of whose room this one takes only a part."""
        graph, self._left = self._graph, self._evidence.policers.limits.copy()
        self._left[LOOPBACKS] -= self._evidence.baselines.looped
        self._left[COPIES] = LIMIT_SHARE * self._evidence.policers.copy_limits / self._copies
        self._is_suspect = np.zeros(len(graph.level), bool)
        self._is_suspect[[*suspects, *tried_elsewhere]] = True
        self._tried_elsewhere = list(tried_elsewhere)
        self._left[COPIES, self._tried_elsewhere] *= GUEST_SHARE
        self._is_avoided = self._evidence.policers.limits[LOOPBACKS] < LEAST_LOOPED
        self._is_limited = np.isfinite(self._left.min(axis=0))
        self._left, limited = self._left.clip(0), np.flatnonzero(self._is_limited)
        state = limited, np.isfinite(self._left[:, limited]), self._is_suspect[limited], self._is_avoided[limited]
        if self._loads_for != (loads_for := [each.tobytes() for each in state]):
            self._loads_for, self._known_loads = loads_for, {}

    def share(
        self, streams: list[Stream], most: float, later: list[Stream] | None = None, heeded: int = SUSPECTS_MIRRORS
    ) -> np.ndarray:
        """The rate that each stream may have, taking at most that share of what is left at any switch. If it is known
        for which `later` streams the rest is kept, it is kept only where those need it."""
        wanted = np.array([stream.rate for stream in streams])
        if not streams or not self._is_limited.any():
            return wanted
        keys, known = [(stream.kind, stream.node, heeded) for stream in streams], self._known_loads
        later_keys = {(stream.kind, stream.node, heeded) for stream in later or ()}
        known |= {key: self._loads(*key) for key in {*keys, *later_keys} if key not in known}
        slots, loads = map(np.concatenate, zip(*map(known.__getitem__, keys), strict=True))
        if not len(slots):
            return wanted
        owners = np.repeat(np.arange(len(keys)), [len(known[key][0]) for key in keys])
        slots, where = np.unique(slots, return_inverse=True)
        is_kept = later is None or np.isin(slots, np.concatenate([slots[:0], *(known[key][0] for key in later_keys)]))
        room, given = np.where(is_kept, most, 1) * self._left.ravel()[slots], np.zeros(len(streams))
        for _ in range(ROUNDS):
            scales, demand = np.ones(len(streams)), np.bincount(where, wanted[owners] * loads, len(slots))
            np.minimum.at(scales, owners, (room / (demand + 1e-9))[where])
            used, given = np.bincount(where, (scales * wanted)[owners] * loads, len(slots)), given + scales * wanted
            room, wanted = (room - used).clip(0), wanted * (1 - scales)
            self._left.ravel()[slots] = (self._left.ravel()[slots] - used).clip(0)
            wanted[owners[room[where] < 1]] = 0
        return given

    def share_first(self, streams: list[Stream]) -> np.ndarray:
        """Shares out room to the streams that may fill their own mirrors. What is then still left there is the margin
        in those limits. They come before another cell's suspects, as they do before this one's."""
        if not streams:
            return np.zeros(0)
        before = self._left.copy()
        self._left[COPIES, self._tried_elsewhere] /= GUEST_SHARE
        self._left[[LOOPBACKS, REPLIES]] /= 2
        given = self.share(streams, 1, heeded=NEAR_MIRRORS)
        self._left[[LOOPBACKS, REPLIES]] += before[[LOOPBACKS, REPLIES]] / 2
        self._left[COPIES, self._tried_elsewhere] *= GUEST_SHARE
        self._left[COPIES] = np.maximum(self._left[COPIES], SMALL_SHARE * before[COPIES])
        return given

    def _loads(self, kind: int, node: int, heeded: int) -> tuple[np.ndarray, np.ndarray]:
        """The limits that a stream of that kind meets, and how much of each one of its probes takes."""
        if kind == TRACED:  # its flows part at once, above the switch and below
            own = np.array([COPIES * len(self._is_limited) + node])[np.isfinite(self._left[COPIES, [node]])]
            return own, np.ones(len(own))
        nodes, visits = self._visits(kind, node)
        if kind != ROUTED and (is_out := self._is_avoided[nodes] & (nodes != node)).any():
            levels = self._graph.level[nodes]
            every, used = np.bincount(levels, visits)[levels], np.bincount(levels, visits * ~is_out)[levels]
            visits = np.where(used > 0, visits * ~is_out * every / used.clip(1e-9), visits)
            nodes, visits = nodes[visits > 0], visits[visits > 0]
        nodes, visits, size = nodes[self._is_limited[nodes]], visits[self._is_limited[nodes]], len(self._is_limited)
        levels = self._graph.level
        is_near = (abs(levels[nodes] - levels[node]) <= (kind != ROUTED)) & (levels[node] >= 0)
        matters, copies = is_near | self._is_suspect[nodes], visits + self._copies_to_hosts[nodes] * (kind == ROUTED)
        matters &= (heeded == SUSPECTS_MIRRORS) | (is_near & (heeded == NEAR_MIRRORS))
        slots, loads = [COPIES * size + nodes[matters]], [copies[matters]]
        slots.append(np.array([REPLIES * size + node]) if kind == ROUTED else LOOPBACKS * size + nodes)
        loads.append(np.ones(1) if kind == ROUTED else visits)
        is_finite = np.isfinite(self._left.ravel()[all_slots := np.concatenate(slots)])
        return all_slots[is_finite], np.concatenate(loads)[is_finite]

    def _count_visits(self, kind: int, node: int) -> Visits:
        """The switches that a probe of that kind may cross, and how often it does on average."""
        graph, (over, shares) = self._graph, self._above(self._switches_over(node))
        visits = [(over, 2 * shares)]
        if graph.level[node] < 0:  # a prober
            visits.append(_evenly(graph.peer[ports_of(graph, node, LOWER)], 1))
        visits.append(_evenly(np.array([node]), {ROUTED: 2, CROSSING: 3}.get(kind, 1)))
        if kind == CROSSING:
            visits.append(_evenly(graph.peer[ports_of(graph, node, LOWER)], 2))
        if kind == ZIGZAG and graph.level[node] > 0:
            above = graph.peer[ports_of(graph, node, UPPER)]
            beside = graph.peer[ports_of(graph, above[0], LOWER)]
            visits += [_evenly(nodes, ZIGZAG_VISITS - 1) for nodes in (above, beside)]
        return _added(visits)

    def _switches_over(self, node: int) -> tuple[int, ...]:
        peers = self._graph.peer[ports_of(self._graph, node, UPPER)]
        return tuple(peers[self._graph.level[peers] >= 0].tolist())

    def _spread_up(self, peers: tuple[int, ...]) -> Visits:
        """The share of the ways home that cross each switch, from below those. All the ToRs of a pod have the same."""
        visits = [(np.zeros(0, np.int64), np.zeros(0))]
        for peer in peers:
            over, shares = self._above(self._switches_over(peer))
            visits.append((np.append(peer, over), np.append(1.0, shares) / len(peers)))
        return _added(visits)


def _evenly(nodes: np.ndarray, visits: float) -> Visits:
    return nodes, np.full(len(nodes), visits / len(nodes))


def _added(visits: list[Visits]) -> Visits:
    nodes, counts = map(np.concatenate, zip(*visits, strict=True))
    nodes, where = np.unique(nodes, return_inverse=True)
    return nodes, np.bincount(where, counts)
