"""When the system's own processes were failed, and what that excuses."""

import copy
from collections.abc import Collection, Iterable, Sequence, Set
from dataclasses import dataclass
from itertools import pairwise
from typing import Self

import numpy as np
from numpy.typing import ArrayLike

from hopsight_lab.checks.limits import AFTERMATH_S, NOTICE_S, RECOVERY_S
from hopsight_lab.record.record import PROBING_RULES, Episode, Record
from hopsight_lab.scenario.schema import Machines, ProcessFailure


@dataclass(frozen=True)
class Spans:
    """Stretches of a drill's time, in seconds."""

    pairs: tuple[tuple[float, float], ...] = ()

    @classmethod
    def of(cls, episodes: Iterable[Episode]) -> "Spans":
        return cls(tuple((episode.start, episode.end) for episode in episodes))

    def __or__(self, other: "Spans") -> "Spans":
        return Spans(self.pairs + other.pairs)

    def near(self, times: ArrayLike, before_s: float = 0, after_s: float = RECOVERY_S) -> np.ndarray:
        """Whether each time is in a span, or that close to one."""
        starts = np.sort([start - before_s for start, _ in self.pairs])
        ends = np.sort([end + after_s for _, end in self.pairs])
        if not self.pairs:
            return np.zeros(np.shape(times), bool)
        return np.searchsorted(starts, times, "right") > np.searchsorted(ends, times, "left")

    def joined(self) -> list[tuple[float, float]]:
        """The spans in order, with those that touch as one."""
        found: list[tuple[float, float]] = []
        for start, end in sorted(self.pairs):
            if found and start <= found[-1][1]:
                found[-1] = found[-1][0], max(found[-1][1], end)
            else:
                found.append((start, end))
        return found

    def clock_starts(self, times: ArrayLike, allowed_s: float) -> np.ndarray:
        """Each time, or the end of a span that cuts into the time allowed from it."""
        moments = np.asarray(times)
        for start, end in sorted(self.pairs):
            moments = np.where((moments + allowed_s > start) & (moments < end), end, moments)
        return moments

    def seconds_clear(self, start: float, end: float) -> int:
        """How many whole seconds between the two times touch no span, nor the recovery from one."""
        return int(np.sum(~self.near(np.arange(start, end), before_s=1)))


class Outages:
    """One failed machine of a role excuses no deadline. Only these do: no quorum, no analyzer, no prober."""

    def __init__(
        self,
        failures: list[Episode[ProcessFailure]],
        size: Machines,
        recovery_s: float = RECOVERY_S,
        rules: Sequence[Episode] = (),
    ) -> None:
        """An operator's pause, among the probing `rules`, counts as having no prober."""
        self._failures, self._recovery_s = failures, recovery_s
        self.any_process = Spans.of(self._failures)
        self.an_analyzer = self._at_least(1, "analyzer")
        self.all_analyzers = self._at_least(size.analyzers, "analyzer")
        self.all_probers = self._at_least(size.probers, "prober")
        self.all_probers |= Spans.of(rule for rule in rules if rule.spec.kind == "probing_paused")
        self.no_quorum = self._at_least(size.stores - size.stores // 2, "store")
        self.no_outcomes = self.no_quorum | self.all_analyzers
        self.no_alerts = self.no_outcomes | self.all_probers
        self.fewer_probes = self.no_outcomes | self._at_least(1, "prober") | Spans.of(rules)
        self.patchy_api = self.no_outcomes | self._at_least(1, "store") | self._at_least(1, "api")

    def deadline(self, start: float, allowed_s: float) -> float:
        """When an alert is due. The time allowed begins afresh once the system can alert again."""
        due = start + allowed_s
        for down, up in sorted(self.no_alerts.pairs):
            if down <= due and start <= up + self._recovery_s:
                due = max(due, up + self._recovery_s + allowed_s)
        return due

    def of_fabric(self, probers: Collection[str]) -> Self:
        """The same for the switches that only those probers test."""
        own = copy.copy(self)
        own.all_probers = self.all_probers | self._at_least(len(probers), "prober", probers)
        own.no_alerts = self.no_outcomes | own.all_probers
        return own

    def _at_least(self, count: int, role: str, among: Collection[str] = ()) -> Spans:
        moments = sorted({moment for failure in self._failures for moment in (failure.start, failure.end)})
        found = []
        for start, end in pairwise(moments):
            failed = {node for f in self._failures if f.start <= start < f.end for node in f.nodes}
            if sum(node.startswith(role) and (not among or node in among) for node in failed) >= count:
                found.append((start, end))
        return Spans(tuple(found))


class Downtime(Outages):
    """The outages of a run that has been recorded."""

    def __init__(self, record: Record) -> None:
        super().__init__(
            record.failures, record.scenario.cluster, record.slack(RECOVERY_S), record.of_kind(*PROBING_RULES)
        )
        self._fabrics = record.layout.fabrics
        self._outage_counts_s = NOTICE_S if record.is_strict else AFTERMATH_S

    def at(self, switches: Set[str]) -> Self:
        """The outages for an event at those switches, which also has no prober while all of their own fabric's are
        down."""
        probers = [prober for own, fabric in self._fabrics if not switches.isdisjoint(fabric) for prober in own]
        return self.of_fabric(probers) if probers and len(self._fabrics) > 1 else self

    def news_until(self, end: float) -> float:
        """Until when an event that ended then may be reported. An outage soon after its end puts that off."""
        return self.deadline(end, self._outage_counts_s) + (AFTERMATH_S - self._outage_counts_s)
