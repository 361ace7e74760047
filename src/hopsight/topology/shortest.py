"""The shortest ways between racks, by the wiring alone: it does not matter where the probers sit. No I/O."""

from itertools import pairwise
from typing import NamedTuple

import numpy as np

from hopsight.topology.cabling import Cabling

AT_ONCE = 64  # searches, each a bit of one word


class Ways(NamedTuple):
    has_link: np.ndarray  # for each link: whether a shortest way between two of the switches takes it
    middles: tuple[np.ndarray, ...]  # the switches halfway along the longest of those; two sets if its length is odd


def ways_among(wiring: Cabling, switches: np.ndarray) -> Ways:
    return _ways(wiring.fabric.level, _ends_of(wiring), switches)


def links_among(size: int, links: np.ndarray, switches: np.ndarray) -> np.ndarray:
    """What `Ways.has_link` gives, for any links among so many switches. `links` has a row for each end."""
    return _ways(np.zeros(size, int), _both_ways(links), switches).has_link


def _ways(level: np.ndarray, ends: np.ndarray, switches: np.ndarray) -> Ways:
    size, has_link, longest = len(level), np.zeros(ends.shape[1] // 2, bool), 0
    is_middle = np.zeros((2, size), bool)
    for sources in _sources(size, [ends], switches):
        layers = _search(size, ends, sources)
        length = max(distance for distance, layer in enumerate(layers) if layer[switches].any())
        is_middle, longest = is_middle & (length <= longest), max(length, longest)
        leads_on = np.zeros(size, np.uint64)  # the searches for which a switch is on the way to another of them
        for distance in range(length, 0, -1):
            leads_on[switches] |= layers[distance][switches]
            if length == longest and distance in (length // 2, (length + 1) // 2):
                farthest = np.zeros(size, np.uint64)
                farthest[switches] = layers[length][switches]
                for nearer in range(length - 1, distance - 1, -1):
                    farthest = _step(ends, farthest) & layers[nearer]
                is_middle[level[farthest != 0] % 2, farthest != 0] = True
            ways = np.flatnonzero((leads_on != 0)[ends[0]])
            has_link[ways[leads_on[ends[0, ways]] & layers[distance - 1][ends[1, ways]] != 0] % len(has_link)] = True
            leads_on = _step(ends, leads_on) & layers[distance - 1]
    return Ways(has_link, tuple(np.flatnonzero(side) for side in is_middle if side.any()))


def parted_among(
    wiring: Cabling, switches: np.ndarray, others: np.ndarray, had_link: np.ndarray, has_link: np.ndarray
) -> tuple[int, int] | None:
    """One of the switches and one of the others that had some of their shortest ways, and now have none."""
    size, ends = len(wiring.fabric), _ends_of(wiring)
    before, left = (ends[:, np.tile(links, 2)] for links in (had_link, has_link))
    for sources in _sources(size, [ends, before, left], switches):
        layers = _search(size, ends, sources)
        met = meets = layers[0]
        for layer in layers[1:]:
            met, meets = _step(before, met) & layer, _step(left, meets) & layer
            for other in others[(parted := met & ~meets)[others] != 0].tolist():
                return int(sources[int(parted[other]).bit_length() - 1]), other
    return None


def relying_among(
    size: int, links: np.ndarray, switches: np.ndarray, is_unsure: np.ndarray, is_taken: np.ndarray
) -> tuple[int, int] | None:
    """Two of the switches that have a shortest way over an unsure link, one over a taken link, and none without."""
    ends, unsure, taken, others = (
        _both_ways(links[:, which]) for which in (slice(None), is_unsure, is_taken, ~is_unsure & ~is_taken)
    )
    for sources in _sources(size, [ends, unsure, taken], switches):
        layers = _search(size, ends, sources)
        by_others = layers[0]
        by_unsure = by_taken = np.zeros_like(by_others)
        for last, layer in pairwise(layers):
            by_unsure = (_step(ends, by_unsure) | _step(unsure, last)) & layer
            by_taken = (_step(ends, by_taken) | _step(taken, last)) & layer
            by_others = _step(others, by_others) & layer
            for other in switches[(relying := by_unsure & by_taken & ~by_others)[switches] != 0].tolist():
                return int(sources[int(relying[other]).bit_length() - 1]), other
    return None


def islands_of(size: int, links: np.ndarray) -> np.ndarray:
    """For each switch, the lowest number among those to which the links join it."""
    islands, (near, far) = np.arange(size), _both_ways(links)
    while len(ways := np.flatnonzero(islands[near] < islands[far])):
        np.minimum.at(islands, far[ways], islands[near[ways]])
    return islands


def neighbourhoods_of(size: int, links: np.ndarray) -> np.ndarray:
    """For each switch, a number that it shares with those that have the same neighbours."""
    return _sums(size, [_both_ways(links)])


def distances_from(wiring: Cabling, switches: np.ndarray) -> np.ndarray:
    """For each switch, how many links it is from the nearest of those."""
    distances, ends = np.full(len(wiring.fabric), -1), _ends_of(wiring)
    distances[switches] = distance = 0
    while len(further := ends[1, (distances[ends[0]] == distance) & (distances[ends[1]] < 0)]):
        distances[further] = distance = distance + 1
    return distances


def _ends_of(wiring: Cabling) -> np.ndarray:
    return _both_ways(np.array([wiring.lower, wiring.upper]))


def _both_ways(links: np.ndarray) -> np.ndarray:
    """The links, and then the same with their ends swapped."""
    return np.hstack([links, links[::-1]])


def _sources(size: int, kinds: list[np.ndarray], switches: np.ndarray) -> list[np.ndarray]:
    """One of each set of switches that have the same neighbours by each kind of link, as a pod's ToRs do, in groups of
    AT_ONCE."""
    distinct = switches[np.unique(_sums(size, kinds)[switches], return_index=True)[1]]
    return np.split(distinct, range(AT_ONCE, len(distinct), AT_ONCE))


def _sums(size: int, kinds: list[np.ndarray]) -> np.ndarray:
    """For each switch, a sum of random numbers that stands for its set of neighbours."""
    sums, marks = np.zeros(size, np.int64), np.random.default_rng(0).integers(1 << 62, size=(len(kinds), size))
    for own, ends in zip(marks, kinds, strict=True):
        np.add.at(sums, ends[0], own[ends[1]])
    return sums


def _search(size: int, ends: np.ndarray, sources: np.ndarray) -> list[np.ndarray]:
    """For each distance and switch, a bit for each source that is so far from it."""
    layer, layers = np.zeros(size, np.uint64), []
    layer[sources] = np.uint64(1) << np.arange(len(sources), dtype=np.uint64)
    found = layer.copy()
    while layer.any():
        layers.append(layer)
        layer = _step(ends, layer) & ~found
        found |= layer
    return layers


def _step(ends: np.ndarray, bits: np.ndarray) -> np.ndarray:
    """Gives each switch the bits of all its neighbours."""
    near, far = ends.compress((bits != 0)[ends[0]], axis=1)
    np.bitwise_or.at(spread := np.zeros_like(bits), far, bits[near])
    return spread
