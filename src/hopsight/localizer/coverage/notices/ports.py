"""Feeds the test of each host's port with unmarked losses, and with the marked ones that copies put at a host."""

import numpy as np

from hopsight.base.jit import hot
from hopsight.cluster.messages import SLOW_HOST, TAIL, UNMARKED
from hopsight.localizer.coverage.notices.port_test import PORT_RATE, PortTest
from hopsight.localizer.evidence.evidence import Evidence
from hopsight.localizer.evidence.known import unnamed_rate
from hopsight.localizer.evidence.losses import HOST, is_placed
from hopsight.localizer.evidence.places import LEAVING, PROBES, WAY
from hopsight.localizer.tuning import LOUD
from hopsight.plan.rounds import NICS, SEGMENT, segment
from hopsight.topology.graph import DOWN


class PortLoss(PortTest):
    def __init__(self, evidence: Evidence, now: float) -> None:
        super().__init__(evidence.site, evidence.baselines, now)
        self._evidence = evidence

    def add(self, rows: np.ndarray) -> None:
        _count(self._evidence.known, rows, self._new, self._slow_at)

    def streams(self) -> np.ndarray:
        """Marked probes, as SEGMENT, for the ports that are to be followed."""
        return np.array([segment(NICS, nic, PORT_RATE) for nic in self.to_follow().tolist()], SEGMENT)

    def _marked(self, nics: np.ndarray, seconds: float, now: float) -> tuple[np.ndarray, np.ndarray]:
        places, fabric = self._evidence.places, self._site.fabric
        ports = places.of_port[self._site.graph.nic_port[nics], 0] + LEAVING
        racks = places.first[fabric.first_tor : len(fabric)] + WAY + DOWN
        to_nics, to_racks = (seconds * places.summed_rates(at, PROBES, now) for at in (ports, racks))
        return to_nics, to_racks


@hot
def _count(known, rows, new, slow_at):
    """Not those that copies show to have been lost elsewhere, nor the ends of runs, which a host's policer takes. Nor
    replies that a known loud fault further on would often take, and leave with no copy."""
    for row in rows:
        loss = row["loss"]
        is_here = not is_placed(row) or row["path"][row["seen_at"]]["weights"][HOST] == 1
        is_here = is_here and not (is_placed(row) and unnamed_rate(known, row) > LOUD)
        if loss["nic"] >= 0 and loss["flags"] >= SLOW_HOST:
            slow_at[loss["nic"]] = row["at"]
        elif loss["nic"] >= 0 and not loss["flags"] & TAIL and is_here:
            new[int(not loss["flags"] & UNMARKED), loss["nic"]] += loss["events"]
