"""Which racks each prober probes. Each has one stretch of its domain's, as even as the probers' reach allows.

A rack that changes hands gets little follow-up for a while. So among many probers each keeps its own stretch when
another is away, and takes a part of that one's as well.
"""

from dataclasses import dataclass

import numpy as np

from hopsight.base.caches import cached_method
from hopsight.plan.site import Site
from hopsight.topology.domains import domains_of
from hopsight.topology.reach import reach_of

# Derived. Among fewer, even shares move hardly more racks than those of the absent prober. Each absent one gives all
# the others another stretch, and a topology may list many that have never started.
MANY_PROBERS, MOST_ABSENT = 5, 2


@dataclass(frozen=True)
class Stretches:
    """Several stretches of racks, in order. Other probers have the racks between them."""

    each: tuple[range, ...]

    @property
    def start(self) -> int:
        return self.each[0].start

    @property
    def stop(self) -> int:
        return self.each[-1].stop

    def __contains__(self, rack: int) -> bool:
        return any(rack in stretch for stretch in self.each)


Racks = range | Stretches


def stretches_of(racks: Racks) -> tuple[range, ...]:
    return racks.each if isinstance(racks, Stretches) else (racks,)


def are_among(numbers: np.ndarray, racks: Racks) -> np.ndarray:
    """For each rack's number, whether it is one of those."""
    return np.asarray(np.any([(it.start <= numbers) & (numbers < it.stop) for it in stretches_of(racks)], axis=0))


def _joined(stretches: list[range]) -> Racks:
    found: list[range] = []
    for stretch in sorted(filter(None, stretches), key=lambda it: it.start):
        follows = found and found[-1].stop == stretch.start
        found.append(range(found.pop().start, stretch.stop) if follows else stretch)
    return Stretches(tuple(found)) if len(found) > 1 else (found or stretches)[0]


def share_of(items: range, position: int, probers: int) -> range:
    return items[len(items) * position // probers : len(items) * (position + 1) // probers]


class RackShares:
    """Divides the racks among the probers. Only the probers of its own pod reach a rack that is nearer than the rest,
    so `topology/order.py` puts such racks amid the even share of the first of them."""

    def __init__(self, site: Site) -> None:
        fabric = site.fabric
        self._names, self.reached = fabric.prober_names, reach_of(site.graph)[:, fabric.first_tor : len(fabric)]
        self._racks_of = {name: domain.racks for domain in domains_of(fabric) for name in domain.probers}
        self._fellows = {name: sorted(domain.probers) for domain in domains_of(fabric) for name in domain.probers}
        self._ends, self._kept_and_taken = cached_method(self._find_ends, 4), cached_method(self._keep_and_take, 4)

    def of(self, probers: list[str], position: int, in_one_stretch: bool = False) -> Racks:
        """`probers` are those of one domain that are at work, in order of name. All must agree on `in_one_stretch`,
        which is the only way that the nodes of an earlier release know."""
        if not in_one_stretch and (racks := self._kept_and_taken(tuple(probers), position)) is not None:
            return racks
        return range(*self._ends(tuple(probers))[position : position + 2])

    def _keep_and_take(self, probers: tuple[str, ...], position: int) -> Racks | None:
        """Its own stretch and its part of each absent prober's; None if the shares are to be even instead."""
        listed = self._fellows.get(probers[0], [])
        if len(listed) < MANY_PROBERS or not {*probers} < {*listed} or len(listed) > len(probers) + MOST_ABSENT:
            return None
        racks, ends = self._racks_of[probers[0]], self._ends(tuple(listed))
        if not self.reached[[name in listed for name in self._names], racks.start : racks.stop].all():
            return None
        usual = {name: range(*ends[at : at + 2]) for at, name in enumerate(listed)}
        taken = [share_of(usual[name], position, len(probers)) for name in listed if name not in probers]
        return _joined([usual[probers[position]], *taken])

    def _find_ends(self, probers: tuple[str, ...]) -> list[int]:
        racks, taker = self._racks_of.get(probers[0], range(self.reached.shape[1])), 0
        ends = racks.start + len(racks) * np.arange(len(probers) + 1) // len(probers)
        reached = self.reached[[self._racks_of[name] == racks for name in self._names], racks.start : racks.stop]
        for rack in (racks.start + np.flatnonzero(~reached.all(axis=0))).tolist():
            able = {self._names[prober] for prober in np.flatnonzero(self.reached[:, rack])}
            if takers := [at for at in range(taker, len(probers)) if probers[at] in able]:
                taker = takers[0]
                ends[: taker + 1], ends[taker + 1 :] = (
                    ends[: taker + 1].clip(max=rack),
                    ends[taker + 1 :].clip(rack + 1),
                )
        return [*map(int, ends)]
