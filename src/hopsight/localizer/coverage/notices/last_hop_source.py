"""The findings of loss between a ToR and its hosts: at single ports, and in the whole rack."""

from abc import ABC, abstractmethod
from collections import defaultdict
from collections.abc import Callable, Iterator

import numpy as np

from hopsight.base.records import Reason
from hopsight.localizer.coverage.notices.check import Finding
from hopsight.localizer.coverage.notices.port_test import PortTest, of_lossy_ports
from hopsight.plan.site import Site


class LastHopSource(ABC):
    def __init__(self, site: Site, ports: PortTest, reasons: np.ndarray, strays: Callable[[], dict[int, int]]) -> None:
        self._site, self._ports, self._reasons, self._strays = site, ports, reasons, strays
        self._with_lossy_ports: set[int] = set()  # the ToRs, at the last look

    def find(self, now: float) -> Iterator[Finding]:
        fabric, strays, by_tor = self._site.fabric, self._strays(), defaultdict[int, dict[int, float]](dict)
        for nic, rate in zip(*(column.tolist() for column in self._ports.lossy()), strict=True):
            if nic not in strays and not self._is_explained(nic):
                by_tor[int(fabric.nic_switch[nic])][nic] = rate
        self._with_lossy_ports = {*by_tor}
        yield from (of_lossy_ports(fabric, tor, rates) for tor, rates in by_tor.items())
        for tor in np.flatnonzero(self._reasons == Reason.last_hop_loss).tolist():
            yield Finding("last_hop_loss", tor, Reason.last_hop_loss.sentence)

    def refutes(self, finding: Finding, now: float) -> bool:
        if finding.nics:  # a port's test ends only on evidence, so it needs no more time
            return finding.node not in self._with_lossy_ports
        is_partners = self._reasons[self._site.fabric.partner[finding.node]] == Reason.alert_open
        return bool(is_partners) or self._reasons[finding.node] in (Reason.alert_open, Reason.maintenance)

    @abstractmethod
    def _is_explained(self, nic: int) -> bool:
        """By a fault that has been shown at that port, or by hosts that limit their replies."""
