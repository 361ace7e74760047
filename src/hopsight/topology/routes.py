"""Routes: paths pinned switch by switch with IP-in-IP, so that every hop is known before the probe is sent.

A tour is a route that ends back at the prober, and so needs no host. A solo tour tests one switch in every
direction. A sweep crosses several siblings east-west, bouncing off a switch below between each two.
"""

from collections import Counter, defaultdict
from collections.abc import Sequence
from random import Random

import numpy as np

from hopsight.topology.fabric import Fabric

MAX_HOPS = 16
# A route is a row of int32: how many waypoints, the NIC at its end or -1, and then the waypoints.
LENGTH, NIC, WAYPOINTS = 0, 1, 2
SOLO_VARIANTS, SWEEPS_PER_SWITCH = 8, 8


def route_table(routes: Sequence[tuple[int, Sequence[int]]]) -> np.ndarray:
    rows = [(len(path), nic, *path, *(-1,) * (MAX_HOPS - len(path))) for nic, path in routes]
    return np.array(rows, np.int32).reshape(-1, WAYPOINTS + MAX_HOPS)


def waypoints_of(row: np.ndarray) -> tuple[int, ...]:
    return tuple(row[WAYPOINTS : WAYPOINTS + row[LENGTH]].tolist())


def pick(choices: Sequence[int], random: Random) -> int:
    """Unlike Random.choice, the same in every version of Python: all machines must build the same tours."""
    return choices[int(random.random() * len(choices))]


def climb(fabric: Fabric, switch: int, random: Random) -> list[int]:
    """A way from a switch, itself included, up to the probers."""
    path = [switch]
    while above := fabric.above[path[-1]]:
        path.append(pick(above, random))
    return path


def tour_through(fabric: Fabric, middle: Sequence[int], random: Random) -> list[int]:
    return [*climb(fabric, middle[0], random)[:0:-1], *middle, *climb(fabric, middle[-1], random)[1:]]


class Tours:
    """Rows s * SOLO_VARIANTS onwards are switch s's solo tours. After all of those come each level's sweeps."""

    def __init__(self, fabric: Fabric, longest_sweep: int = MAX_HOPS) -> None:
        self._fabric, self._random = fabric, Random(0)
        self._chip_pairs: Counter[tuple[int, int, int]] = Counter()
        tours = [self._solo(switch, variant) for switch in range(len(fabric)) for variant in range(SOLO_VARIANTS)]
        self.sweeps: list[range] = []
        self.crossings_per_sweep: list[int] = []
        for level in range(fabric.levels - 1):
            crossings, first = min(longest_sweep, (MAX_HOPS - 2 * level - 3) // 2), len(tours)
            for siblings in self._sibling_groups(level):
                for start in range(len(siblings) * SWEEPS_PER_SWITCH):
                    middle = self._across([siblings[(start + i) % len(siblings)] for i in range(crossings)])
                    tours.append(tour_through(fabric, middle, self._random))
            self.sweeps.append(range(first, len(tours)))
            self.crossings_per_sweep.append(crossings)
        self.table = route_table([(-1, tour) for tour in tours])

    def _solo(self, switch: int, variant: int) -> list[int]:
        if self._fabric.below[switch]:  # home by the way that it came, so that a dead switch above spoils few of them
            way_up = climb(self._fabric, switch, self._random)[1:]
            return [*way_up[::-1], *self._across([switch]), *way_up]
        above = self._fabric.above[switch]
        entry, leaving = above[variant % len(above)], above[(variant + 1) % len(above)]
        return tour_through(self._fabric, [entry, switch, leaving], self._random)

    def _sibling_groups(self, level: int) -> list[list[int]]:
        groups = defaultdict(list)
        for switch in np.flatnonzero(self._fabric.level == level).tolist():
            groups[tuple(self._fabric.below[switch])].append(switch)
        return list(groups.values())

    def _across(self, siblings: list[int]) -> list[int]:
        middle = [siblings[0], pick(self._fabric.below[siblings[0]], self._random)]
        for switch in siblings:
            middle += [switch, self._way_out(switch, middle[-1])]
        return [*middle, siblings[-1]]

    def _way_out(self, switch: int, entry: int) -> int:
        """The neighbour below that makes the least used pair of line chips with the entry's."""
        below, chips = self._fabric.below[switch], self._fabric.chips.get(switch)
        start = int(self._random.random() * len(below))
        choices = [below[(start + i) % len(below)] for i in range(min(len(below), 16))]
        if not chips:
            return choices[choices[0] == entry and len(choices) > 1]
        way_out = min(choices, key=lambda choice: self._chip_pairs[switch, chips[entry], chips[choice]])
        self._chip_pairs[switch, chips[entry], chips[way_out]] += 1
        return way_out
