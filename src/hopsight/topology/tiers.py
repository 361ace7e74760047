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
def tiers_over_servers(wiring: Cabling) -> Tiers:
    """By which servers lie behind a part. The wiring cannot tell a prober's empty rack from a way out of the fabric.
    It is a rack if there are several pods, and it has the `tier` and `pod` of some rack."""
    fabric, (*others, last) = wiring.fabric, tiers_of(wiring)
    labels = [*zip(fabric.tiers, fabric.pods, strict=True)] if others else []
    racks = set(labels[fabric.first_tor :])
    has_pods = len({pod for _, pod in racks}) > 1
    return others[0] if has_pods and racks.issuperset(compress(labels, last.is_top)) else last


def _are_labelled_apart(fabric: Fabric, is_top: np.ndarray) -> bool:
    """Whether each of the probers' switches has a `tier` that no rack has, as borders with servers do."""
    return {UNLABELLED_TOP, *fabric.tiers[fabric.first_tor :]}.isdisjoint(compress(fabric.tiers, is_top))


def _rank_as_core(wiring: Cabling, switches: np.ndarray) -> tuple[bool, int]:
    return not wiring.has_hosts[switches].any(), int(np.isin([wiring.lower, wiring.upper], switches).sum())
