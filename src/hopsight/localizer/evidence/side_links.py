"""What became of the unmarked loopbacks over each link within one level. See `prober/side_links.py`."""

import math

import numpy as np

from hopsight.cluster.messages import SideCounts
from hopsight.localizer.evidence.known import Known
from hopsight.localizer.tuning import RECENT_S
from hopsight.plan.classes import on_side_links
from hopsight.plan.rates import counted_s
from hopsight.plan.site import Site
from hopsight.topology.graph import side_ports


class SideLinks:
    """A link is known by its port at the end that comes first. Its counts are those from both ends."""

    def __init__(self, site: Site) -> None:
        graph, names, ports = site.graph, site.fabric.names, side_ports(site.graph)
        ports = ports[graph.owner[ports] < graph.peer[ports]]
        self.ports = ports[site.scope.owned[graph.owner[ports]] | site.scope.owned[graph.peer[ports]]]
        self.ends = np.array([graph.owner[self.ports], graph.peer[self.ports]])
        self._both_ports = np.array([self.ports, graph.far_port[self.ports]])
        self.has_class = on_side_links(site.fabric, site.probing, self.ends)
        self._link = {frozenset((names[one], names[other])): link for link, (one, other) in enumerate(self.ends.T)}
        periods = int(counted_s(site.promise) / RECENT_S)
        self._counts = np.zeros((periods, 2, len(self.ports), site.classes))
        self._periods = np.full(periods, -math.inf)  # the one that each row of those is of
        self.passed_at = np.full(len(self.ports), -math.inf)
        self.lost_at = np.full((len(self.ports), site.classes), -math.inf)

    def hear(self, told: tuple[SideCounts, ...], now: float) -> None:
        if not told:
            return
        row = (period := int(now / RECENT_S)) % len(self._periods)
        if self._periods[row] != period:
            self._periods[row], self._counts[row] = period, 0
        for counts in told:
            if (link := self._link.get(frozenset((counts.switch, counts.peer)))) is not None:
                self._counts[row, :, link, counts.traffic] += counts.returned, counts.lost
                self.passed_at[link] = now if counts.returned else self.passed_at[link]
                self.lost_at[link, counts.traffic] = now if counts.lost else self.lost_at[link, counts.traffic]

    def have_faults(self, known: Known) -> np.ndarray:
        """For each link: whether a fault is known at one of its own two ports."""
        ports, rates = (
            np.concatenate([known.faults[name][self.ends][..., None], known.others[name][self.ends]], axis=-1)
            for name in ("port", "rate")
        )
        return np.asarray(((ports == self._both_ports[..., None]) & (rates > 0)).any(axis=(0, 2)))

    def lately(self, now: float) -> np.ndarray:
        """The loopbacks that returned, and those that were lost; each by link and class."""
        return np.asarray(self._counts[self._periods > now / RECENT_S - len(self._periods)].sum(axis=0))
