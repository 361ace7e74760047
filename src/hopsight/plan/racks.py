"""Which racks each prober probes. Each has one stretch of its domain's, as even as the probers' reach allows."""

import numpy as np

from hopsight.base.caches import cached_method
from hopsight.plan.site import Site
from hopsight.topology.domains import domains_of
from hopsight.topology.reach import reach_of


def share_of(items: range, position: int, probers: int) -> range:
    return items[len(items) * position // probers : len(items) * (position + 1) // probers]


class RackShares:
    """Divides the racks among the probers. Only the probers of its own pod reach a rack that is nearer than the rest,
    so `topology/order.py` puts such racks amid the even share of the first of them."""

    def __init__(self, site: Site) -> None:
        fabric = site.fabric
        self._names, self.reached = fabric.prober_names, reach_of(site.graph)[:, fabric.first_tor : len(fabric)]
        self._racks_of = {name: domain.racks for domain in domains_of(fabric) for name in domain.probers}
        self._ends = cached_method(self._find_ends, 4)

    def of(self, probers: list[str], position: int) -> range:
        """`probers` are those of one domain that are at work, in order of name."""
        return range(*self._ends(tuple(probers))[position : position + 2])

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
