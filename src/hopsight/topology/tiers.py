"""Which way is up. A topology's levels count from the probers, which need not be at the top of the fabric. No I/O."""

from collections.abc import Iterable
from functools import lru_cache
from itertools import compress
from typing import NamedTuple

import numpy as np

from hopsight.topology.cabling import Cabling, spread
from hopsight.topology.fabric import Fabric
from hopsight.topology.shortest import distances_from, ways_among

UNLABELLED_TOP = "level 0"  # the tier of a prober's switch, if the file gives none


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
    """Each set of switches to which a rack must keep its paths.

    The probers' switches are the top if they are the *core*, halfway between the racks that are farthest apart; or if
    they are beyond the core, as borders are. Otherwise the core is. The probers' switches then still count, as they may
    be the way out of the fabric, unless they are all racks themselves.
    """
    fabric, racks = wiring.fabric, np.flatnonzero(wiring.has_hosts)
    ways, by_probers = ways_among(wiring, racks), Tiers.of(wiring, fabric.level)
    if not ways.middles or any(by_probers.is_top[side].all() for side in ways.middles):
        return [by_probers]
    is_beside_rack = np.zeros(len(fabric), bool)
    is_beside_rack[wiring.upper[wiring.lower >= fabric.first_tor]] = True
    from_probers = by_probers.is_top[wiring.upper]
    if not (ways.has_link | is_beside_rack[wiring.lower])[from_probers].any():
        return [by_probers]
    by_core = Tiers.of(wiring, distances_from(wiring, max(ways.middles, key=lambda side: _rank_as_core(wiring, side))))
    are_racks = wiring.has_hosts[by_probers.is_top].all() and not _are_labelled_apart(fabric, by_probers.is_top)
    return [by_core] if are_racks else [by_core, by_probers]


@lru_cache(2)
def tiers_over_servers(wiring: Cabling) -> list[Tiers]:
    """By which servers lie behind a part. There are two where it is not known whether the probers' switches are racks
    or the way out of the fabric, and then only what holds by both may be said.

    They are the way out if no rack has their `tier`. Without servers, they are racks if there are several pods, and
    they have the `tier` and `pod` of some rack. With servers, they are so if they have a rack's `tier`, or lie as far
    below the core as any rack does.
    """
    fabric, by_probers = wiring.fabric, Tiers.of(wiring, wiring.fabric.level)
    by_core, *others = tiers_of(wiring)
    if (by_core.is_top == by_probers.is_top).all() or _are_labelled_apart(fabric, by_probers.is_top):
        return [by_probers]
    if others:
        labels = [*zip(fabric.tiers, fabric.pods, strict=True)]
        racks = set(labels[fabric.first_tor :])
        are_racks = len({pod for _, pod in racks}) > 1 and racks.issuperset(compress(labels, by_probers.is_top))
    else:
        depth = distances_from(wiring, np.flatnonzero(by_core.is_top))
        are_racks = {*compress(fabric.tiers, by_probers.is_top)} <= {*fabric.tiers[fabric.first_tor :]}
        are_racks |= bool(depth[by_probers.is_top].min() >= depth[fabric.first_tor :].max())
    return [by_core] if are_racks else [by_probers, by_core]


def _are_labelled_apart(fabric: Fabric, is_top: np.ndarray) -> bool:
    """Whether each of the probers' switches has a `tier` that no rack has, as borders with servers do."""
    return {UNLABELLED_TOP, *fabric.tiers[fabric.first_tor :]}.isdisjoint(compress(fabric.tiers, is_top))


def _rank_as_core(wiring: Cabling, switches: np.ndarray) -> tuple[bool, int]:
    return not wiring.has_hosts[switches].any(), int(np.isin([wiring.lower, wiring.upper], switches).sum())
