"""What became of the probes for hosts that are on a switch above the racks. See `prober/upper_hosts.py`."""

import math
from collections import deque

import numpy as np

from hopsight.cluster.messages import UpperCounts
from hopsight.localizer.evidence.known import ANY
from hopsight.localizer.evidence.losses import SHOWN
from hopsight.localizer.evidence.places import LEAVING, SIDE, WAY, Places
from hopsight.localizer.tuning import FAULT_COST, QUIET_SHARE, SILENT_S
from hopsight.plan.classes import upper_nics_with
from hopsight.plan.rates import counted_s
from hopsight.plan.site import Site
from hopsight.topology.graph import DOWN, LOWER


class UpperHosts:
    def __init__(self, site: Site, places: Places) -> None:
        self._site, self._places = site, places
        known = (site.fabric.number[name] for name in site.fabric.upper_switches if name in site.fabric.number)
        self._heard = {node: deque[tuple[float, UpperCounts]]() for node in known if site.scope.owned[node]}
        self.switches, self.window_s = list(self._heard), counted_s(site.promise)
        has_family, names = upper_nics_with(site.fabric, site.probing), np.array(site.fabric.upper_switches)
        # For each such switch, the classes in whose family one of those hosts has an address.
        self.has_class = {node: has_family[:, names == site.name_of(node)].any(axis=1) for node in self.switches}

    def hear(self, told: tuple[UpperCounts, ...], now: float) -> None:
        for counts in told:
            if (heard := self._heard.get(self._site.fabric.number.get(counts.switch, -1))) is not None:
                heard.append((now, counts))
                while heard[0][0] < now - max(self.window_s, 2 * SILENT_S):
                    heard.popleft()

    def since(self, node: int, since: float) -> np.ndarray:
        """The probes that were answered, those that were lost, and the gaps; each by class."""
        sums = np.zeros((3, self._site.classes))
        for at, counts in self._heard[node]:
            if at >= since:
                sums[:, counts.traffic] += counts.answered, counts.lost, counts.gaps
        return sums

    def odds_for(self, fault: np.void, now: float) -> float:
        """The odds that a switch loses what it sends down, against all the switches below it doing so alike. Only the
        first would take its own hosts' probes too. Those could have a fault of their own, which limits the odds."""
        node, rate = int(fault["node"]), float(fault["rate"])
        is_downward = fault["place"] - self._places.first[node] in (WAY + DOWN, SIDE + 2 * LEAVING + LOWER)
        if node not in self._heard or fault["mode"] != SHOWN or not is_downward:
            return 0.0
        by_class = np.stack([self.since(node, now - seconds) for seconds in (SILENT_S, 2 * SILENT_S)], axis=-1)
        answered, lost, _ = by_class.sum(axis=1) if fault["traffic"] == ANY else by_class[:, fault["traffic"]]
        odds = -lost * math.log(QUIET_SHARE / 2) - answered * rate * (1 - QUIET_SHARE / 2)
        return float(np.clip(odds.max(), 0, FAULT_COST))
