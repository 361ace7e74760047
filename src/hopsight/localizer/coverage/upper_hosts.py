"""The further test before `healthy`, for a switch that has hosts though it is above the racks.

Loopbacks test its links to other switches. Its hosts' ports are tested by `prober/upper_hosts.py`, to the same odds.
Those probes are unmarked, so their loss may be the switch's or the hosts': by itself it gets only a notice.
"""

import math

import numpy as np

from hopsight.base.records import Reason
from hopsight.localizer.bounds.loss_limit import LossLimit
from hopsight.localizer.evidence.evidence import Evidence
from hopsight.localizer.inference.odds import odds_against
from hopsight.localizer.tuning import QUIET_SHARE, RIVAL_ODDS, WINDOW_S
from hopsight.plan.rates import COUNT_AGE_S


class UpperHostTest:
    def __init__(self, evidence: Evidence) -> None:
        self._evidence, self._limit = evidence, LossLimit(evidence.site.promise.miss_chance)
        # For each such switch: when a fault was last known on the way to its hosts.
        self._fault_at = dict.fromkeys(evidence.upper_hosts.switches, -math.inf)

    def lay_over(self, reasons: np.ndarray, now: float) -> None:
        """Takes `watched` back from those that do not pass."""
        site, rates, hosts = self._evidence.site, self._evidence.known.faults["rate"], self._evidence.upper_hosts
        promised, harmless = site.promise.loss, QUIET_SHARE * site.promise.loss
        for node in self._fault_at:
            if rates[node] or rates[site.graph.level < site.graph.level[node]].any():
                self._fault_at[node] = now
            if reasons[node] != Reason.watched:
                continue
            # Hosts that have no probed family can pass in no class.
            is_due = hosts.has_class[node] | ~hosts.has_class[node].any()
            answered, lost, gaps = hosts.since(node, now - hosts.window_s)[:, is_due]
            if self._limit.is_met(promised * answered, lost + gaps).all():
                continue
            odds = max(map(odds_against, lost / (answered + lost + 1), [harmless] * len(lost), lost))
            if odds > RIVAL_ODDS and now - self._fault_at[node] > max(WINDOW_S, hosts.window_s + COUNT_AGE_S):
                reasons[node] = Reason.last_hop_loss
            elif promised * answered.min() >= self._limit.clean:
                reasons[node] = Reason.loss_not_located
            else:
                reasons[node] = Reason.too_few_probes if answered.all() else Reason.hosts_not_answering
