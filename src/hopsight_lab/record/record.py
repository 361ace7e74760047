"""What a drill leaves behind, in memory. Every time in it counts from the drill's second 0."""

import math
from collections import defaultdict
from collections.abc import Sequence
from dataclasses import dataclass
from enum import IntEnum
from functools import cached_property
from typing import Any, Generic, TypeVar

import numpy as np
import yaml
from pydantic import BaseModel, computed_field

from hopsight.base.records import AlertEvent, Either, Evidence
from hopsight_lab.record.layout import Layout
from hopsight_lab.scenario.schema import Event, HostTrouble, MirrorTrouble, ProcessFailure, Scenario, SwitchFault

NULL = -1  # in a column of codes
SAME_MOMENT_S = 0.1
SWITCHED_OFF = ("host_off", "link_down", "switch_off")
POLICERS = ("host_policer", "decap_limit", "mirror_limit", "processor_limit")
CHIP_DESIGNS = ("early_egress_copy", "interleaved_copies", "cut_through", "uniform_dscp", "in_band_copies")
REAL_GEAR = ("host_jitter", "host_firewall", "mirror_mtu", *CHIP_DESIGNS)
PROBING_RULES = ("rack_excluded", "probing_paused")
# What sound gear does.
CONDITIONS = (*SWITCHED_OFF, *POLICERS, *REAL_GEAR, "maintenance", "congestion", "rebalance", "prober_loss")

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
    """The contents of run.json. These two times alone are Unix seconds."""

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
    tracebacks: dict[str, int] = {}  # by log. A localizer writes one for each of its `inference_errors`
    lab: dict[str, float] = {}  # the lab's own counters, from its start to `ended_at`
    localizer_cores: dict[str, float] = {}  # each localizer process's share of a core, from `started_at` to `ended_at`

    @computed_field  # type: ignore[prop-decorator]
    @property
    def busiest_localizer_cores(self) -> float:
        return max(self.localizer_cores.values(), default=0)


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
    severity: str = "critical"
    loss: float | None = None  # the estimate
    direction: str = "any"
    traffic_class: str | None = None
    large_packets: bool = False
    parts: tuple["Alert", ...] = ()  # if it has several, the same event as it would be with each alone
    either: Either | None = None
    is_of_group: bool = False
    suspects: Sequence[str] = ()
    interface: str | None = None
    grew: str | None = None
    has_unlocated_loss: bool = False
    written_at: float = math.inf  # where a reader noted it

    @classmethod
    def of(cls, event: AlertEvent, seen_at: float) -> "Alert":
        copied = cls.__annotations__.keys() - {"seen_at", "written_at", "loss", "parts"}
        fields = {name: getattr(event, name) for name in copied}
        parts = (cls.of(event.model_copy(update=part.part_fields() | {"parts": []}), seen_at) for part in event.parts)
        return cls(**fields, seen_at=seen_at, loss=event.loss.estimate if event.loss else None, parts=tuple(parts))

    @property
    def is_claim(self) -> bool:
        """Whether it says what is wrong."""
        return self.state in ("firing", "updated")

    @property
    def part(self) -> tuple[str, str | None, int | None]:
        return self.kind, self.peer, self.chip

    @property
    def says(self) -> str:
        if self.either and self.either.seen:
            return f"{self.severity} {self.kind}, {self.either.seen}"
        narrowed = f" chip {self.chip}" * (self.chip is not None) + f" with {self.peer}" * bool(self.peer)
        return f"{self.severity} {self.kind} on {self.switch}{narrowed}" + (f", {self.loss:.2g}" if self.loss else "")

    @property
    def key(self) -> tuple[str, int]:
        return self.switch, self.seq

    def __str__(self) -> str:
        when = f" at {self.seen_at:.1f} s" * math.isfinite(self.seen_at)
        return f"alert {self.switch} #{self.seq} ({self.state}{when}: {self.says})"


@dataclass(frozen=True)
class Reading:
    """One answer of the coverage API."""

    seen_at: float
    faulty: frozenset[str] = frozenset()
    unobserved: frozenset[str] = frozenset()
    partial: frozenset[str] = frozenset()
    notices: frozenset[tuple[str, str]] = frozenset()  # the kind and switch of each
    caveats: tuple[str, ...] = ()  # what it says is untested, and the notices' texts
    took_s: float = 0  # from the request to the answer
    lacks_ledger: bool = False  # the node said so
    unlisted: frozenset[str] = frozenset()  # the switches that its topology lacked. It says nothing of those
    pauses: tuple[str, ...] = ()  # the words of each that `between` then listed for all hosts

    @property
    def asked_at(self) -> float:
        return self.seen_at - self.took_s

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
    matched: int = 0  # packets that it could have hit
    nodes: tuple[str, ...] = ()  # that a process failure struck
    overtaken: int = 0  # probes that it corrupted, and that then met another fate
    on_host_port: bool = False

    @property
    def peer(self) -> str | None:
        """The far end, if it happened to a link."""
        return getattr(self.spec, "peer", None)

    @property
    def ends(self) -> frozenset[str]:
        """The event's switches, and the far end of its link."""
        return self.switches | {self.peer} if self.peer else self.switches

    def __str__(self) -> str:
        """The event with its fields as a scenario has them, so that a problem can be read without the file."""
        fields = self.spec.model_dump(mode="json", exclude_unset=True)
        return f"event {self.index} {yaml.dump(fields, default_flow_style=True, sort_keys=False, width=999).strip()}"


Fault = Episode[SwitchFault]


def find(wanted: np.ndarray, probe_ids: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
    """For each wanted ID, its first row among the sorted `probe_ids`, and whether it has one."""
    if not len(probe_ids):
        return np.zeros(len(wanted), int), np.zeros(len(wanted), bool)
    rows = np.minimum(np.searchsorted(probe_ids, wanted), len(probe_ids) - 1)
    return rows, probe_ids[rows] == wanted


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
    # Holds it to the letter of each promise, and so finds smaller mistakes. It is off because a scenario may have cases
    # that no design can decide. Turn it on for one that has none, as the audit does (journal/one-check-each.md).
    is_strict: bool = False
    cut_at: float = math.inf  # the second at which a simulation was cut short

    def slack(self, amount: float) -> float:
        """An allowance beyond a promise's words, which a strict record does not get."""
        return 0 if self.is_strict else amount

    @property
    def sample(self) -> int:
        return self.scenario.record.sample

    def sampled(self, probe_ids: np.ndarray) -> np.ndarray:
        return probe_ids % np.uint64(self.sample) == 0

    @cached_property
    def wire_sampled(self) -> np.ndarray:
        return self.sampled(self.wire.probe_id)

    @cached_property
    def said(self) -> np.ndarray:
        """The outcome of each row of the wire, or NULL."""
        return self._from_feed(self.outcomes.outcome, NULL)

    @cached_property
    def outcome_delay_s(self) -> np.ndarray:
        """The wait for the outcome of each row of the wire; NaN if it has none."""
        return self._from_feed(self.outcomes.seen_at, np.nan) - self.wire.sent_at

    def _from_feed(self, column: np.ndarray, missing: float) -> np.ndarray:
        rows, found = find(self.wire.probe_id, self.outcomes.probe_id)
        return np.where(found, column[rows] if len(column) else missing, missing)

    def caused_by(self, *kinds: str) -> np.ndarray:
        """Whether each row of the wire met its fate by an event of one of these kinds."""
        return np.isin(self.wire.event, [episode.index for episode in self.of_kind(*kinds)])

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
    def misplaced_racks(self) -> frozenset[str]:
        """The ToRs whose hosts are not as the system's topology has them."""
        hosts = (host for mistake in self.scenario.topology_mistakes for host in (mistake.name, mistake.other))
        return frozenset(tor for host in hosts for tor in self.layout.racks_of(host))

    @cached_property
    def alertable(self) -> list[Episode[Any]]:
        """What an alert may be about."""
        return self.faults + self.of_kind("congestion")

    @cached_property
    def claims(self) -> list[Alert]:
        return [alert for alert in self.alerts if alert.is_claim]

    @cached_property
    def firing(self) -> list[Alert]:
        return [alert for alert in self.alerts if alert.state == "firing"]

    def is_hidden(self, episode: Episode[Any]) -> bool:
        """Whether its switch had no mirror for the whole of it."""
        return episode.switches <= self.layout.unmirrored or any(
            episode.switches <= off.switches and max(off.start - episode.start, episode.end - off.end) <= SAME_MOMENT_S
            for off in self.mirrors_off
            if off.spec.family in (None, getattr(episode.spec, "family", None))
        )

    def must_alert(self, episode: Episode[Any]) -> bool:
        return episode.spec.expect == "alert" and not self.is_hidden(episode)

    def has_left_topology(self, alert: Alert) -> bool:
        """Whether its switch had been taken out of the topology. That ends its alert, and says nothing of its fault."""
        return any(alert.switch in it.unlisted for it in self.coverage if 0 <= alert.seen_at - it.seen_at < 1)

    def open_alert(self, switch: str, at: float) -> Alert | None:
        """What the switch's alert said at that moment, if one was open; or else the page of a group that it is in."""
        if own := self._own_alert(switch, at):
            return own
        pages = (self._own_alert(filed_under, at) for filed_under in self._with_group_pages)
        return next((page for page in pages if page and page.is_of_group and switch in page.suspects), None)

    @cached_property
    def _with_group_pages(self) -> list[str]:
        return sorted({alert.switch for alert in self.claims if alert.is_of_group})

    def _own_alert(self, switch: str, at: float) -> Alert | None:
        last = next((alert for alert in reversed(self.history_of(switch)) if alert.seen_at <= at), None)
        return last if last and last.is_claim else None

    @cached_property
    def history(self) -> dict[str, list[Alert]]:
        """Each switch's alert events, less the acknowledgements."""
        found = defaultdict(list)
        for alert in self.alerts:
            if alert.state != "acknowledged":
                found[alert.switch].append(alert)
        return dict(found)  # checks run side by side, so a look-up must add no key

    def history_of(self, switch: str) -> list[Alert]:
        return self.history.get(switch, [])

    def _of_type(self, kind: type[Spec]) -> list[Episode[Spec]]:
        return [episode for episode in self.episodes if isinstance(episode.spec, kind)]
