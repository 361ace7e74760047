"""What a drill leaves behind, in memory. Every time in it counts from the drill's second 0."""

from collections import defaultdict
from dataclasses import dataclass
from enum import IntEnum
from functools import cached_property
from typing import Any, Generic, TypeVar

import numpy as np
from pydantic import BaseModel

from hopsight.lab.drill.layout import Layout
from hopsight.lab.scenario import Event, HostTrouble, MirrorTrouble, ProcessFailure, Scenario, SwitchFault
from hopsight.records import Evidence

NULL = -1  # in a column of codes
SAME_MOMENT_S = 0.1

Spec = TypeVar("Spec", bound=Event, covariant=True)


class Fate(IntEnum):
    answered = 0
    late = 1
    host_dropped = 2
    switch_dropped = 3
    corrupted_dropped = 4
    corrupted_answered = 5
    prober_dropped = 6


class Leg(IntEnum):
    probe = 0
    reply = 1


class Run(BaseModel):
    """run.json. These two times alone are Unix seconds."""

    started_at: float
    ended_at: float
    nics: int
    probes_sent: int
    copies_sent: int
    copies_received: int
    cpu_seconds: dict[str, float]
    peak_rss_mb: dict[str, float]
    ready_after_s: float = 0
    crashes: list[str] = []  # the log of each process that ended by itself, and was started again
    lab: dict[str, float] = {}  # the lab's own counters, from its start to `ended_at`


@dataclass
class Wire:
    """The lab's ground truth, sorted by probe ID."""

    probe_id: np.ndarray
    sent_at: np.ndarray
    marked: np.ndarray
    nic: np.ndarray
    fate: np.ndarray  # Fate
    switch: np.ndarray  # its place in Layout.switches
    leg: np.ndarray  # Leg
    event: np.ndarray

    @cached_property
    def harmed(self) -> np.ndarray:
        """Dropped or corrupted by a switch."""
        return (self.fate >= Fate.switch_dropped) & (self.fate != Fate.prober_dropped)


@dataclass
class Outcomes:
    """A reading of the outcome feed, sorted by probe ID."""

    probe_id: np.ndarray
    outcome: np.ndarray  # Outcome


@dataclass
class SeenOutcomes(Outcomes):
    seen_at: np.ndarray


@dataclass(frozen=True)
class Alert:
    switch: str
    seq: int
    state: str
    kind: str
    peer: str | None
    chip: int | None
    evidence: list[Evidence]
    seen_at: float  # infinite in the second reading

    @property
    def key(self) -> tuple[str, int]:
        return self.switch, self.seq

    def __str__(self) -> str:
        return f"alert {self.switch} #{self.seq}"


@dataclass(frozen=True)
class Reading:
    """One answer of the coverage API."""

    seen_at: float
    faulty: frozenset[str] = frozenset()
    unobserved: frozenset[str] = frozenset()
    partial: frozenset[str] = frozenset()

    @property
    def not_healthy(self) -> frozenset[str]:
        return self.faulty | self.unobserved | self.partial


@dataclass(frozen=True)
class Episode(Generic[Spec]):
    """A scenario's event as it was carried out."""

    index: int
    spec: Spec
    start: float
    end: float
    switches: frozenset[str]  # where it happened; for host trouble, the ToRs
    matched: int = 0  # packets that a switch fault could have hit
    nodes: tuple[str, ...] = ()  # that a process failure struck

    @property
    def ends(self) -> frozenset[str]:
        """Its switches, and the far end if it is a bad link."""
        return (
            self.switches | {self.spec.peer} if isinstance(self.spec, SwitchFault) and self.spec.peer else self.switches
        )

    def __str__(self) -> str:
        return f"event {self.index} ({self.spec.kind} on {min(self.switches or self.nodes, default='the lab')})"


Fault = Episode[SwitchFault]


def find(wanted: np.ndarray, probe_ids: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
    """For each wanted ID, its first row among the sorted `probe_ids`, and whether it has one."""
    if not len(probe_ids):
        return np.zeros(len(wanted), int), np.zeros(len(wanted), bool)
    rows = np.minimum(np.searchsorted(probe_ids, wanted), len(probe_ids) - 1)
    return rows, probe_ids[rows] == wanted


def blames(alert: Alert, fault: Fault) -> bool:
    """A bad link may be named from its sound end, as long as the faulty end is given as the peer."""
    return fault.spec.switch == (alert.peer if alert.switch == fault.spec.peer else alert.switch)


@dataclass
class Record:
    scenario: Scenario
    layout: Layout
    run: Run
    episodes: list[Episode[Any]]
    wire: Wire
    outcomes: SeenOutcomes
    final_outcomes: Outcomes
    alerts: list[Alert]
    final_alerts: list[Alert]
    acks: list[tuple[str, int]]  # the switch and seq of each confirmed `acknowledged` event
    coverage: list[Reading]

    @property
    def sample(self) -> int:
        return self.scenario.record.sample

    def sampled(self, probe_ids: np.ndarray) -> np.ndarray:
        return probe_ids % np.uint64(self.sample) == 0

    @cached_property
    def wire_sampled(self) -> np.ndarray:
        return self.sampled(self.wire.probe_id)

    def of_kind(self, *kinds: str) -> list[Episode[Any]]:
        return [episode for episode in self.episodes if episode.spec.kind in kinds]

    @cached_property
    def faults(self) -> list[Fault]:
        return self._of_type(SwitchFault)

    @cached_property
    def host_trouble(self) -> list[Episode[HostTrouble]]:
        return self._of_type(HostTrouble)

    @cached_property
    def mirror_trouble(self) -> list[Episode[MirrorTrouble]]:
        return self._of_type(MirrorTrouble)

    @cached_property
    def mirrors_off(self) -> list[Episode[MirrorTrouble]]:
        return [episode for episode in self.of_kind("mirror_off", "mirror_loss") if episode.spec.rate == 1]

    @cached_property
    def failures(self) -> list[Episode[ProcessFailure]]:
        return self._of_type(ProcessFailure)

    @cached_property
    def firing(self) -> list[Alert]:
        return [alert for alert in self.alerts if alert.state == "firing"]

    def blamed_by(self, alert: Alert) -> list[Fault]:
        return [fault for fault in self.faults if blames(alert, fault)]

    def is_hidden(self, fault: Fault) -> bool:
        """Whether its switch had no mirror for the whole of it."""
        return fault.spec.switch in self.layout.unmirrored or any(
            fault.spec.switch in off.switches and max(off.start - fault.start, fault.end - off.end) <= SAME_MOMENT_S
            for off in self.mirrors_off
        )

    def must_alert(self, fault: Fault) -> bool:
        return fault.spec.expect == "alert" and not self.is_hidden(fault)

    def is_open(self, switch: str, at: float) -> bool:
        states = [alert.state for alert in self._alerts_by_switch[switch] if alert.seen_at <= at]
        return bool(states) and states[-1] != "resolved"

    @cached_property
    def _alerts_by_switch(self) -> dict[str, list[Alert]]:
        found = defaultdict(list)
        for alert in self.alerts:
            found[alert.switch].append(alert)
        return found

    def _of_type(self, kind: type[Spec]) -> list[Episode[Spec]]:
        return [episode for episode in self.episodes if isinstance(episode.spec, kind)]
