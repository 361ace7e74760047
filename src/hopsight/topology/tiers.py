"""Which way is up. A topology's levels count from the probers, which need not be at the top of the fabric. No I/O."""

from collections.abc import Iterable
from functools import lru_cache
from itertools import compress
from typing import NamedTuple

import numpy as np

from hopsight.topology.cabling import Cabling, spread
from hopsight.topology.fabric import Fabric
from hopsight.topology.shortest import distances_from, islands_of, ways_among

UNLABELLED_TOP = "level 0"  # the tier of a prober's switch, if the file gives none

Readings = tuple[np.ndarray, list[np.ndarray]]  # which switches are an island's, and each way to number their levels


class Tiers(NamedTuple):
    """The wiring's links, by their usual numbers, as seen from some top switches."""

    is_top: np.ndarray
    lower: np.ndarray
    upper: np.ndarray
    layers: list[np.ndarray]  # of links, from the top down

    @classmethod
    def of(cls, wiring: Cabling, level: np.ndarray) -> "Tiers":
        is_turned = level[wiring.lower] < level[wiring.upper]
        lower, upper = np.where(is_turned, [wiring.upper, wiring.lower], [wiring.lower, wiring.upper])
        return cls(level == 0, lower, upper, [np.flatnonzero(level[lower] == each) for each in np.unique(level[lower])])

    def below(self, switches: Iterable[int]) -> np.ndarray:
        """For each switch, whether it is one of those or lies under one."""
        return spread(len(self.is_top), switches, self.layers, self.upper, self.lower)


@lru_cache(2)
def tiers_of(wiring: Cabling) -> list[Tiers]:
    """Each set of switches to which a rack must keep its paths."""
    return _joined(wiring, _by_island(wiring))


@lru_cache(2)
def tiers_over_servers(wiring: Cabling) -> list[Tiers]:
    """The tiers by which servers lie behind a part. There are two where it is not known whether the probers' switches
    are racks or the way out of the fabric, and then only what holds by both may be said."""
    return _joined(wiring, [(own, _over_servers(wiring, own, levels)) for own, levels in _by_island(wiring)])


@lru_cache(2)
def _by_island(wiring: Cabling) -> list[Readings]:
    """The top switches of each unconnected part of the wiring. Planes and buildings each have a top of their own. A
    bare rail is its own."""
    fabric = wiring.fabric
    islands = islands_of(len(fabric), np.array([wiring.lower, wiring.upper]))
    return [(own := islands == first, _to_keep_paths_to(wiring, own)) for first in np.unique(islands[wiring.upper])]


def _joined(wiring: Cabling, islands: list[Readings]) -> list[Tiers]:
    """Every island's first reading; and if any has two, every island's last."""
    joined = np.tile(wiring.fabric.level.astype(int), (max((len(levels) for _, levels in islands), default=1), 1))
    for own, levels in islands:
        joined[0, own], joined[-1, own] = levels[0][own], levels[-1][own]
    return [Tiers.of(wiring, level) for level in joined]


def _to_keep_paths_to(wiring: Cabling, own: np.ndarray) -> list[np.ndarray]:
    """The switches to which a rack must keep its paths. The probers' switches are the top if they are the *core*,
    halfway between the racks that are farthest apart; or if they are beyond the core, as borders are. Otherwise the
    core is. The probers' switches then still count, as they may be the way out of the fabric, unless they are all racks
    themselves."""
    fabric, is_top = wiring.fabric, own & (wiring.fabric.level == 0)
    racks = wiring.has_hosts & own
    ways = ways_among(wiring, np.flatnonzero(racks if racks.any() else fabric.is_empty_rack & own))
    if not ways.middles or any(is_top[side].all() for side in ways.middles):
        return [fabric.level]
    is_beside_rack = np.zeros(len(fabric), bool)
    is_beside_rack[wiring.upper[wiring.lower >= fabric.first_tor]] = True
    if not (ways.has_link | is_beside_rack[wiring.lower])[is_top[wiring.upper]].any():
        return [fabric.level]
    by_core = distances_from(wiring, max(ways.middles, key=lambda side: _rank_as_core(wiring, side)))
    are_racks = wiring.has_hosts[is_top].all() and not _are_labelled_apart(fabric, is_top)
    return [by_core] if are_racks else [by_core, fabric.level]


def _over_servers(wiring: Cabling, own: np.ndarray, levels: list[np.ndarray]) -> list[np.ndarray]:
    """The readings of the levels by which to tell which servers are behind a switch. The probers' switches are the way
    out if no rack has their `tier`. Without servers, they are racks if there are several pods, and they have the `tier`
    and `pod` of some rack. With servers, they are so if they have a rack's `tier`, or lie as far below the core as any
    rack does."""
    fabric, (by_core, *others) = wiring.fabric, levels
    is_top, is_tor = own & (fabric.level == 0), own & (np.arange(len(fabric)) >= fabric.first_tor)
    if ((by_core == 0) == is_top)[own].all() or _are_labelled_apart(fabric, is_top):
        return [fabric.level]
    if others:
        labels = [*zip(fabric.tiers, fabric.pods, strict=True)]
        racks = set(compress(labels, is_tor))
        are_racks = len({pod for _, pod in racks}) > 1 and racks.issuperset(compress(labels, is_top))
    else:
        are_racks = {*compress(fabric.tiers, is_top)} <= {*compress(fabric.tiers, is_tor)}
        are_racks |= bool(by_core[is_top].min() >= by_core[is_tor].max())
    return [by_core] if are_racks else [fabric.level, by_core]


def _are_labelled_apart(fabric: Fabric, is_top: np.ndarray) -> bool:
    """Whether each of the probers' switches has a `tier` that no rack has, as borders with servers do."""
    return {UNLABELLED_TOP, *fabric.tiers[fabric.first_tor :]}.isdisjoint(compress(fabric.tiers, is_top))


def _rank_as_core(wiring: Cabling, switches: np.ndarray) -> tuple[bool, int]:
    return not wiring.has_hosts[switches].any(), int(np.isin([wiring.lower, wiring.upper], switches).sum())
