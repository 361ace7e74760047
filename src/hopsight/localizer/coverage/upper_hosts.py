"""The further test before `healthy`, for a switch that has hosts though it is above the racks.

Loopbacks test its links to other switches. Its hosts' ports are tested by `prober/upper_hosts.py`, to the same odds.
Those probes are unmarked, so their loss may be the switch's or the hosts': it gets a notice, and no alert.
"""

import math
from collections import deque

import numpy as np

from hopsight.base.records import Reason
from hopsight.cluster.messages import UpperCounts
from hopsight.localizer.coverage.healthy import SHARPNESS
from hopsight.localizer.evidence.evidence import Evidence
from hopsight.localizer.inference.proof import odds_against
from hopsight.localizer.tuning import HEALTHY_ODDS, QUIET_SHARE, RIVAL_ODDS, WINDOW_S

KEPT_S = WINDOW_S - 1.5  # derived: a count is about that old when it comes, having waited for slow hosts


class UpperHosts:
    def __init__(self, evidence: Evidence) -> None:
        site, self._evidence = evidence.site, evidence
        known = (site.fabric.number[name] for name in site.fabric.upper_switches if name in site.fabric.number)
        self._heard = {node: deque[tuple[float, UpperCounts]]() for node in known if site.scope.owned[node]}
        self._fault_at = dict.fromkeys(self._heard, -math.inf)  # when one was last known on the way to its hosts

    def hear(self, told: tuple[UpperCounts, ...], now: float) -> None:
        for counts in told:
            if (heard := self._heard.get(self._evidence.site.fabric.number.get(counts.switch, -1))) is not None:
                heard.append((now, counts))
                while heard[0][0] < now - KEPT_S:
                    heard.popleft()

    def lay_over(self, reasons: np.ndarray, now: float) -> None:
        """Takes `watched` back from those that do not pass."""
        site, rates = self._evidence.site, self._evidence.known.faults["rate"]
        promised, harmless = site.promise.loss, QUIET_SHARE * site.promise.loss
        for node in self._heard:
            if rates[node] or rates[site.graph.level < site.graph.level[node]].any():
                self._fault_at[node] = now
            if reasons[node] != Reason.watched:
                continue
            answered, lost, gaps = self._since(node, now - KEPT_S)
            clean = SHARPNESS * (harmless - promised) * answered
            if (clean - SHARPNESS * math.log(QUIET_SHARE) * (lost + gaps)).max() <= -HEALTHY_ODDS:
                continue
            odds = max(map(odds_against, lost / (answered + lost + 1), [harmless] * site.classes, lost))
            if odds > RIVAL_ODDS and now - self._fault_at[node] > WINDOW_S:
                reasons[node] = Reason.last_hop_loss
            elif clean.max() <= -HEALTHY_ODDS:
                reasons[node] = Reason.loss_not_located
            else:
                reasons[node] = Reason.too_few_probes if answered.all() else Reason.hosts_not_answering

    def _since(self, node: int, since: float) -> np.ndarray:
        """The probes that were answered, those that were lost, and the gaps; each by class."""
        sums = np.zeros((3, self._evidence.site.classes))
        for at, counts in self._heard[node]:
            if at >= since:
                sums[:, counts.traffic] += counts.answered, counts.lost, counts.gaps
        return sums
