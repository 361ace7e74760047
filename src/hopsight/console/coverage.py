"""What may be said about each switch right now. No I/O: it is handed the ledger's readings and the time."""

import math
from collections.abc import Collection, Iterable
from dataclasses import dataclass, field, replace
from typing import cast, get_args

import numpy as np

from hopsight.console.schema import CoverageReport, State, Status, SwitchCoverage
from hopsight.records import CUT_OFF, Coverage, Notice, Publication, Reason, Suspect
from hopsight.topology.fabric import Fabric

STALE_AFTER_S = 3.0
READS_KEPT = 16
NO_FRESH_VIEW = "hopsight cannot reach its ledger or has no fresh analysis"
# A view's floor is what the probes could have shown. Under any other reason, they may have shown more loss than that.
WITHOUT_LOSS = Reason.watched, Reason.hosts_not_probed, Reason.too_few_probes
LEFT_OUT, WHY_LEFT_OUT = "left_out", "it leads to no host at the racks' level, so it is not probed"  # no view has it
STATES: tuple[State, ...] = get_args(State)
_STATE_OF_REASON = np.array([STATES.index(cast(State, reason.coverage)) for reason in Reason])


@dataclass(frozen=True)
class Reading:
    """The newest view in the ledger, as one read found it. Times are on this process's monotonic clock."""

    coverage: Coverage | None = None
    made_after: float = -math.inf
    reads: tuple[tuple[float, int], ...] = ()  # when each of the last ones was asked for, and the revision then
    counters: dict[str, dict[str, float]] = field(default_factory=dict)  # each node's newest, in any view so far

    def followed_by(self, found: Publication, asked_at: float) -> "Reading":
        """A view may land long after it was made, so it is dated by the revision that its writer had seen.
        That is known only to be younger than the last read before it, which after a pause may be long ago."""
        view, made_after = found.view, -math.inf
        if view:
            earlier = (at for at, revision in self.reads if revision < view.after_revision)
            made_after = min(max(earlier, default=-math.inf) + view.after_s, asked_at)
            view = replace(view, nodes={node: self._newest(node, told) for node, told in view.nodes.items()})
        counters = self.counters | {node: told for node, told in (view.nodes if view else {}).items() if told}
        return Reading(view, made_after, (*self.reads, (asked_at, found.revision))[-READS_KEPT:], counters)

    def _newest(self, node: str, told: dict[str, float]) -> dict[str, float]:
        """A localizer that takes over learns the counters from the last view, which lacks any node that seemed dead."""
        known = self.counters.get(node, {})
        is_same_run = known.get("started_at") == told.get("started_at")
        return known if is_same_run and told.get("wakeups", 0) < known.get("wakeups", 0) else told


def _blindness(view: Coverage, probers: Collection[str]) -> list[str]:
    """Why a fresh view watches nothing. A localizer that hears no prober has nothing from which to tell."""
    if said := [notice.text for notice in view.notices if notice.kind == "blind"]:
        return said
    if probers and view.nodes.keys().isdisjoint(probers):
        return [f"no prober is reporting; start {', '.join(probers)}"]
    is_observed = np.isin(_STATE_OF_REASON[view.reasons], [STATES.index("healthy"), STATES.index("partial")])
    return ["no switch is being probed"] if Reason.not_probed in view.reasons and not is_observed.any() else []


class Picture:
    """A reading with the open alerts laid over it. While blind, the alerts last known to be open stay faulty."""

    def __init__(
        self,
        fabric: Fabric,
        reading: Reading,
        alerting: Iterable[str],
        now: float,
        probers: Collection[str] = (),
        advice: str | None = None,
        maintenance: Iterable[str] = (),
    ) -> None:
        """`advice` is what a person should do if there is no fresh view."""
        view = reading.coverage
        fits = view is not None and len(view.reasons) == len(fabric) and view.topology in (0, fabric.fingerprint)
        if view is None or not fits or now - reading.made_after > STALE_AFTER_S:
            view = Coverage(np.full(len(fabric), Reason.blind, np.uint8), np.ones(len(fabric), np.float32))
        self.stale = view is not reading.coverage
        self.blindness = [NO_FRESH_VIEW, *filter(None, [advice])] if self.stale else _blindness(view, probers)
        self.blind = bool(self.blindness)
        self.notices, self.suspects, self.untested = view.notices, view.suspects, view.untested + fabric.untested
        self.standing = view.standing
        self._fabric, self._view, self.left_out_count = fabric, view, len(fabric.left_out)
        self.reasons = view.reasons.copy()
        for number in map(fabric.number.__getitem__, fabric.with_unprobed_hosts):
            if self.reasons[number] == Reason.watched:
                self.reasons[number] = Reason.hosts_not_probed
        if self.blind:
            self.reasons[self.reasons == Reason.watched] = Reason.blind
        if not self.stale:
            self.reasons[[fabric.number[name] for name in maintenance if name in fabric.number]] = Reason.maintenance
        self.reasons[[fabric.number[name] for name in alerting if name in fabric.number]] = Reason.alert_open
        self._states = _STATE_OF_REASON[self.reasons]

    @property
    def unobserved(self) -> list[str]:
        return self._named("unobserved") + self._fabric.left_out

    @property
    def out_of_view(self) -> list[str]:
        """The switches that could drop everything without a page. An open alert hides that a switch's mirror is not
        known to work, and a ToR that has cut its hosts off may look like hosts that do not answer."""
        is_hidden = self.reasons == Reason.hosts_not_answering
        if len(self._view.mirrored) == len(self.reasons):
            is_hidden |= (self.reasons == Reason.alert_open) & ~self._view.mirrored
        return self.unobserved + [self._fabric.names[number] for number in np.flatnonzero(is_hidden).tolist()]

    def report(self) -> CoverageReport:
        return CoverageReport(
            stale=self.stale,
            blind=self.blind,
            switches=len(self._fabric) + len(self._fabric.left_out),
            healthy=self._counts()["healthy"],
            faulty=self._named("faulty"),
            unobserved=self.unobserved,
            partial=self._named("partial"),
            notices=self.notices,
            suspects=self.suspects,
            untested=self.untested,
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
            floor=float(f"{self._view.floors[number]:.3g}") if reason in WITHOUT_LOSS and not self.blind else 1,
            stale=self.stale,
        )

    def left_out(self, switch: str) -> SwitchCoverage:
        said = {"coverage": "unobserved", "reason": LEFT_OUT, "why": WHY_LEFT_OUT, "floor": 1, "stale": self.stale}
        return SwitchCoverage.model_validate({"switch": switch, "tier": "", "pod": ""} | said)

    def switches(self) -> list[SwitchCoverage]:
        return [*map(self.switch, range(len(self._fabric))), *map(self.left_out, self._fabric.left_out)]

    def notices_on(self, switch: str) -> list[Notice]:
        return [notice for notice in self.notices if notice.switch == switch]

    def suspect(self, switch: str) -> Suspect | None:
        return next((suspect for suspect in self.suspects if suspect.switch == switch), None)

    def status(self, api: str, expected_nodes: Iterable[str], troubles: list[str]) -> Status:
        waiting_for = [f"{node} is not reporting" for node in expected_nodes if node not in self._view.nodes]
        joining = [node for node, counters in self._view.nodes.items() if counters.get("joining_seconds")]
        waiting_for += [f"{node} is taking over its share" for node in joining]
        waiting_for += [f"{notice.switch}: {CUT_OFF}" for notice in self.notices if notice.text == CUT_OFF]
        if unprobed := np.count_nonzero(self._view.reasons == Reason.not_probed):
            waiting_for.append(f"{unprobed} switches are not being probed")
        return Status(
            api=api,
            ready=not self.blind and not waiting_for,
            stale=self.stale,
            blind=self.blind,
            waiting_for=self.blindness + ([] if self.stale else waiting_for),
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
        counts = dict(zip(STATES, np.bincount(self._states, minlength=len(STATES)).tolist(), strict=True))
        counts["unobserved"] += len(self._fabric.left_out)
        return counts

    def _named(self, state: State) -> list[str]:
        return [self._fabric.names[number] for number in np.flatnonzero(self._states == STATES.index(state)).tolist()]
