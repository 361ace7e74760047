"""What may be said about each switch right now. No I/O: it is handed the ledger's readings and the time."""

import math
from collections.abc import Iterable
from dataclasses import dataclass
from typing import cast, get_args

import numpy as np

from hopsight.console.schema import CoverageReport, State, Status, SwitchCoverage
from hopsight.records import Coverage, Publication, Reason
from hopsight.topology.fabric import Fabric

STALE_AFTER_S = 3.0
READS_KEPT = 16
STATES: tuple[State, ...] = get_args(State)
_STATE_OF_REASON = np.array([STATES.index(cast(State, reason.coverage)) for reason in Reason])


@dataclass(frozen=True)
class Reading:
    """The newest view in the ledger, as one read found it. Times are on this process's monotonic clock."""

    coverage: Coverage | None = None
    made_after: float = -math.inf
    reads: tuple[tuple[float, int], ...] = ()  # when each of the last ones was asked for, and the revision then

    def followed_by(self, found: Publication, asked_at: float) -> "Reading":
        """A view may land long after it was made, so it is dated by the revision that its writer had seen.
        That is known only to be younger than the last read before it, which after a pause may be long ago."""
        view, made_after = found.view, -math.inf
        if view:
            earlier = (at for at, revision in self.reads if revision < view.after_revision)
            made_after = min(max(earlier, default=-math.inf) + view.after_s, asked_at)
        return Reading(view, made_after, (*self.reads, (asked_at, found.revision))[-READS_KEPT:])


class Picture:
    """A reading with the open alerts laid over it. While blind, the alerts last known to be open stay faulty."""

    def __init__(self, fabric: Fabric, reading: Reading, alerting: Iterable[str], now: float) -> None:
        view = reading.coverage
        fits = view is not None and len(view.reasons) == len(fabric) and view.topology in (0, fabric.fingerprint)
        if view is None or not fits or now - reading.made_after > STALE_AFTER_S:
            view = Coverage(np.full(len(fabric), Reason.blind, np.uint8), np.ones(len(fabric), np.float32))
        self.blind = view is not reading.coverage
        self.notices = view.notices
        self._fabric, self._view = fabric, view
        self.reasons = view.reasons.copy()
        self.reasons[[fabric.number[name] for name in alerting if name in fabric.number]] = Reason.alert_open
        self._states = _STATE_OF_REASON[self.reasons]

    def report(self) -> CoverageReport:
        return CoverageReport(
            blind=self.blind,
            switches=len(self._fabric),
            healthy=self._counts()["healthy"],
            faulty=self._named("faulty"),
            unobserved=self._named("unobserved"),
            partial=self._named("partial"),
            notices=self.notices,
        )

    def switch(self, number: int) -> SwitchCoverage:
        reason = Reason(self.reasons[number])
        return SwitchCoverage(
            switch=self._fabric.names[number],
            tier=self._fabric.tiers[number],
            pod=self._fabric.pods[number],
            coverage=STATES[self._states[number]],
            reason=reason.name,
            why=reason.sentence,
            floor=float(f"{self._view.floors[number]:.3g}"),
        )

    def status(self, api: str, expected_nodes: Iterable[str], troubles: list[str]) -> Status:
        waiting_for = [f"{node} is not reporting" for node in expected_nodes if node not in self._view.nodes]
        if unprobed := np.count_nonzero(self._view.reasons == Reason.not_probed):
            waiting_for.append(f"{unprobed} switches are not being probed")
        return Status(
            api=api,
            ready=not self.blind and not waiting_for,
            blind=self.blind,
            waiting_for=[Reason.blind.sentence] if self.blind else waiting_for,
            troubles=troubles + self._inference_errors(),
            coverage=self._counts(),
            nodes=self._view.nodes,
        )

    def _inference_errors(self) -> list[str]:
        return [
            f"{node} has dropped its evidence after an error ({errors:.0f} so far); its log has the cause"
            for node, counters in self._view.nodes.items()
            if (errors := counters.get("inference_errors"))
        ]

    def reason_counts(self) -> dict[Reason, int]:
        return dict(zip(Reason, np.bincount(self.reasons, minlength=len(Reason)).tolist(), strict=True))

    def _counts(self) -> dict[State, int]:
        return dict(zip(STATES, np.bincount(self._states, minlength=len(STATES)).tolist(), strict=True))

    def _named(self, state: State) -> list[str]:
        return [self._fabric.names[number] for number in np.flatnonzero(self._states == STATES.index(state)).tolist()]
