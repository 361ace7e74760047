"""Trouble that is no alert. `coverage/notices/check.py` decides which findings are told."""

from collections.abc import Iterator

import numpy as np

from hopsight.base.records import Notice, Reason
from hopsight.localizer.coverage.notices.check import Check, Finding
from hopsight.localizer.experiments.design import NEW_BLOCK_S
from hopsight.localizer.experiments.watch import Watch
from hopsight.topology.graph import NONE


class Notices:
    def __init__(self, watch: Watch, now: float) -> None:
        self._watch, self._gear, self._site, self._check = watch, watch.gear, watch.site, Check(watch.site, now)
        self._reasons, self._blindness = np.zeros(0, np.uint8), ""
        self.take_over = self._check.take_over

    def of(self, reasons: np.ndarray, blindness: str | None, now: float) -> list[Notice]:
        self._reasons, self._blindness = reasons, blindness or ""
        return self._check.notices(self._check.review([self], now), now)

    def is_cut_off(self, now: float) -> np.ndarray:
        """For each switch: no loopback has got to it for a while, and no routed probe dies on its way there."""
        gear, graph = self._gear, self._site.graph
        is_dead = np.bincount(graph.peer, gear.links["is_dead"])[: gear.switches] > 0
        nodes = gear.nodes[: gear.switches]
        return np.asarray(np.isinf(nodes["cost"]) & ~is_dead & (now - nodes["changed_at"] > NEW_BLOCK_S))

    def find(self, now: float) -> Iterator[Finding]:
        if self._blindness:
            yield Finding("blind", NONE, self._blindness)
            return
        for kind, reason in (("maintenance", Reason.maintenance), ("out_of_service", Reason.out_of_service)):
            is_own = (self._reasons == reason) & self._site.scope.owned[: self._gear.switches]
            yield from (Finding(kind, node, reason.sentence) for node in np.flatnonzero(is_own).tolist())

    def refutes(self, finding: Finding, now: float) -> bool:
        return True
