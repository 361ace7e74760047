"""What may be said about each switch right now. No I/O: it is handed the ledger's readings and the time."""

import itertools
import math
import operator
from collections import defaultdict
from collections.abc import Collection, Iterable, Iterator
from dataclasses import dataclass, field, replace
from functools import cached_property
from typing import Any, cast, get_args

import numpy as np
from pydantic_core import to_json

from hopsight.base.records import CUT_OFF, OVERLAID, OWN_TROUBLE, Coverage, Notice, Publication, Reason, Suspect
from hopsight.status.joined import joined
from hopsight.status.restricted import Restricted
from hopsight.status.schema import CoverageReport, State, Status, SwitchCoverage
from hopsight.topology.cells import Cells
from hopsight.topology.domains import domains_of
from hopsight.topology.fabric import Fabric
from hopsight.topology.steps import divided

STALE_AFTER_S = 3.0
READS_KEPT = 16
UNPROBED_S = 6.0  # chosen: longer than it takes a failed prober's racks to be reported on by another
UNEXPLAINED_S = 20.0  # chosen: if no prober has failed. A rack that is added to the topology takes about 12 s
NO_FRESH_VIEW = "hopsight cannot reach its ledger or has no fresh analysis"
NO_FRESH_CELL = "no localizer has a fresh analysis of them"
DEAF_CELL = "their localizer hears of no probes, replies or copies"
NO_PROBER, NO_REPLY = "none of those is reporting", "none of those is sending and getting replies"
NO_COPY = "no mirror copy of it reaches any analyzer"
CELLS_NAMED, NOTICES_OF_A_KIND = 5, 200
# A view's floor is what the probes could have shown. Under any other reason, they may have shown more loss than that.
WITHOUT_LOSS = Reason.watched, Reason.hosts_not_probed, Reason.too_few_probes
UNPROBED = Reason.blind, Reason.not_probed, Reason.excluded, Reason.resuming
LEFT_OUT, WHY_LEFT_OUT = "left_out", "it leads to no rack that is probed; see `hopsight check`"  # no view has it
STATES: tuple[State, ...] = get_args(State)
_REASONS = tuple(Reason)
_STATE_OF_REASON = np.array([STATES.index(cast(State, reason.coverage)) for reason in Reason])


@dataclass(frozen=True)
class Reading:
    """The newest views in the ledger, as one read found them. Times are on this process's monotonic clock.

    With several cells, `coverage` joins those of their views that were fresh, and `made_after` is that of the oldest.
    """

    coverage: Coverage | None = None
    made_after: float = -math.inf
    reads: tuple[tuple[float, int], ...] = ()  # when each of the last ones was asked for, and the revision then
    counters: dict[str, dict[str, float]] = field(default_factory=dict)  # each node's newest, in any view so far
    cells: Cells | None = None  # if there are several
    division: tuple[int, int] = 0, 0  # the topology and the `cell_size` that gave them
    parts: dict[int, tuple[Coverage, float]] = field(default_factory=dict)  # by cell, each with its `made_after`
    unprobed_since: np.ndarray | None = field(default=None, compare=False)  # by switch; infinite if it is probed

    def followed_by(self, found: Publication, asked_at: float, fabric: Fabric | None = None) -> "Reading":
        """The reading after one more read of the ledger. The newest view says how the fabric is divided. If none is of
        that `fabric` and fresh, the newest is kept as it is, since it tells which topology the localizers have."""
        after = self._with_views(found, asked_at, fabric)
        if not (view := after.coverage):
            return replace(after, unprobed_since=None)
        is_same = self.coverage and (self.coverage.topology, len(self.coverage.reasons)) == (
            view.topology,
            len(view.reasons),
        )
        since = np.minimum(self.unprobed_since, asked_at) if is_same and self.unprobed_since is not None else asked_at
        return replace(after, unprobed_since=np.where(view.reasons == Reason.not_probed, since, np.inf))

    def _with_views(self, found: Publication, asked_at: float, fabric: Fabric | None) -> "Reading":
        after = replace(self, reads=(*self.reads, (asked_at, found.revision))[-READS_KEPT:], cells=None, parts={})
        views = ({0: found.view} if found.view else {}) | dict(found.others)
        dated = {cell: (view, self._made_after(view, asked_at)) for cell, view in views.items()}
        ours = {
            cell: (view, at)
            for cell, (view, at) in dated.items()
            if fabric and view.topology == fabric.fingerprint and asked_at - at <= STALE_AFTER_S
        }
        newest, made_after = max((ours or dated).values(), key=lambda part: part[1], default=(None, -math.inf))
        if not (ours and fabric and newest and newest.cell_size):
            return after._showing(newest, made_after)
        division = newest.topology, newest.cell_size
        cells = self.cells if self.cells and division == self.division else None
        cells = cells or divided(fabric, newest.cell_size).cells
        parts = {cell: part for cell, part in ours.items() if part[0].cell_size == newest.cell_size}
        return replace(after, cells=cells, division=division, parts=parts)._joined(cells, asked_at)

    def at(self, now: float) -> "Reading":
        """The reading without the cells whose views have grown stale since the read."""
        if self.cells and self.coverage and self.parts and now - self.made_after > STALE_AFTER_S:
            return self._joined(self.cells, now)
        return self

    def _joined(self, cells: Cells, now: float) -> "Reading":
        fresh = {cell: part for cell, part in self.parts.items() if now - part[1] <= STALE_AFTER_S}
        view = joined({cell: view for cell, (view, _) in fresh.items()}, cells, self.division[0])
        return replace(self, parts=fresh)._showing(view, min((at for _, at in fresh.values()), default=-math.inf))

    def _made_after(self, view: Coverage, asked_at: float) -> float:
        """The earliest time at which the view can have been made. A view may land long after it was made, so it is
        dated by the revision that its writer had seen. That is known only to be younger than the last read before it,
        which after a pause may be long ago."""
        earlier = (at for at, revision in self.reads if revision < view.after_revision)
        return min(max(earlier, default=-math.inf) + view.after_s, asked_at)

    def _showing(self, view: Coverage | None, made_after: float) -> "Reading":
        view = view and replace(view, nodes={node: self._newest(node, told) for node, told in view.nodes.items()})
        counters = self.counters | {node: told for node, told in (view.nodes if view else {}).items() if told}
        return replace(self, coverage=view, made_after=made_after, counters=counters)

    def _newest(self, node: str, told: dict[str, float]) -> dict[str, float]:
        """The newer of a node's known counters and those just told. A localizer that takes over learns the counters
        from the last view, which lacks any node that seemed dead."""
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


def _unwatched(reading: Reading, cells: Cells, probers: Collection[str]) -> dict[int, str]:
    """The cells that are not watched, and why. A cell none of whose switches is probed is not blind by itself."""
    unwatched = dict.fromkeys(sorted(set(range(len(cells))) - reading.parts.keys()), NO_FRESH_CELL)
    for cell, (view, _) in reading.parts.items():
        if any(notice.kind == "blind" for notice in view.notices) or (
            probers and view.nodes.keys().isdisjoint(probers)
        ):
            unwatched[cell] = next((it.text for it in view.notices if it.text.startswith(OWN_TROUBLE)), DEAF_CELL)
    return unwatched


def _blind_fabrics(fabric: Fabric, view: Coverage, restricted: Restricted | None) -> list[str]:
    """A sentence for each of several domains that is not watched though no operator asked for that."""
    found, domains = [], domains_of(fabric)
    for domain in domains if len(domains) > 1 else ():
        is_due = domain.has_switch & ~(restricted.is_unprobed if restricted else np.False_)
        reasons = (view.own_reasons if len(view.own_reasons) else view.reasons)[is_due]
        if np.isin(_STATE_OF_REASON[reasons], [STATES.index("healthy"), STATES.index("partial")]).any():
            continue
        why = NO_PROBER if view.nodes.keys().isdisjoint(domain.probers) else NO_REPLY
        if Reason.not_probed in reasons or Reason.mirror_silent in reasons:
            where = f"in the fabric of {', '.join(domain.probers)}: {why if Reason.not_probed in reasons else NO_COPY}"
            found.append(f"{is_due.sum()} of {len(fabric)} switches are not watched, {where}")
    return found


def _unprobed_racks(
    fabric: Fabric, reading: Reading, reasons: np.ndarray, probers: Collection[str], now: float
) -> list[str]:
    """A sentence if racks have stayed unprobed. It names the probers that any cell does not hear."""
    if not (probers and reading.coverage) or reading.unprobed_since is None:
        return []
    views = [view for view, _ in reading.parts.values()] or [reading.coverage]
    absent = [name for name in probers if any(name not in view.nodes for view in views)]
    is_lasting = now - reading.unprobed_since > (UNPROBED_S if absent else UNEXPLAINED_S)
    if not (racks := np.count_nonzero((is_lasting & (reasons == Reason.not_probed))[fabric.first_tor :])):
        return []
    if absent:
        return [f"no prober has taken over {racks} of the racks of {', '.join(absent)}"]
    return [f"no prober reports on {racks} of the racks, though every prober runs"]


def _in_words(unwatched: dict[int, str], cells: Cells) -> list[str]:
    sentences, sizes = [], np.bincount(cells.of_switch)
    for why in dict.fromkeys(unwatched.values()):
        which = [cell for cell, reason in unwatched.items() if reason == why]
        names = ", ".join(cells.names[cell] for cell in which[:CELLS_NAMED]) + " and others" * (
            len(which) > CELLS_NAMED
        )
        where = f"in the cell{'s' * (len(which) > 1)} of {names}"
        sentences.append(f"{sizes[which].sum()} of {sizes.sum()} switches are not watched, {where}: {why}")
    return sentences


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
        restricted: Restricted | None = None,
    ) -> None:
        """`advice` is what a person should do if hopsight is blind."""
        view = (reading := reading.at(now)).coverage
        fits = view is not None and len(view.reasons) == len(fabric) and view.topology in (0, fabric.fingerprint)
        if view is None or not fits or now - reading.made_after > STALE_AFTER_S:
            view = Coverage(np.full(len(fabric), Reason.blind, np.uint8), np.ones(len(fabric), np.float32))
        self.stale = view is not reading.coverage
        self.expires_at = math.inf if self.stale else reading.made_after + STALE_AFTER_S
        cells = None if self.stale else reading.cells
        self.restricted = restricted = restricted if restricted and restricted.fabric is fabric else None
        unwatched = _unwatched(reading, cells, probers) if cells else {}
        if restricted and cells:  # a cell that is not probed hears nothing
            probed = set(cells.of_switch[~restricted.is_unprobed].tolist())
            unwatched = {cell: why for cell, why in unwatched.items() if cell in probed}
        is_idle = bool(restricted and restricted.is_unprobed.all())
        was_blind = bool(_blindness(view, probers)) if is_idle else False
        self.pause = restricted.pause(was_blind) if restricted else None  # why nothing is probed, if by request
        if is_idle or (cells and len(unwatched) < len(cells)):  # such a notice speaks of all of hopsight
            view = replace(view, notices=[notice for notice in view.notices if notice.kind != "blind"])
        self.blindness = [NO_FRESH_VIEW] if self.stale else _blindness(view, probers)
        self.blindness += [advice] if advice and self.blindness else []
        self.blindness *= self.stale or not is_idle
        self.blind = bool(self.blindness or self.pause or (cells and len(unwatched) == len(cells)))  # to every switch
        if not self.blindness:
            self.blindness = _in_words(unwatched, cells) if cells else []
            self.blindness += [] if self.blind else _blind_fabrics(fabric, view, restricted)
            gaps = [Notice(kind="blind", switch="", text="; ".join(self.blindness))] if self.blindness else []
            view = replace(view, notices=gaps + view.notices)
        self.cell_count = len(reading.cells) if reading.cells else 1
        self.unwatched_cells = self.cell_count if self.blind else len(unwatched) or len(self.blindness[:1])
        self.notices, self.suspects, self.untested = view.notices, view.suspects, view.untested + fabric.untested
        self.untested += restricted.untested if restricted else []
        self.made_after = -math.inf if self.stale else reading.made_after
        self.link_sightings, self.port_sightings = view.link_sightings, view.port_sightings
        self.standing, self.clean_s, self.nodes = view.standing, view.clean_s, view.nodes
        self.rechecks = view.rechecks
        self.fabric, self._view, self.left_out_count = fabric, view, len(fabric.left_out)
        self.reasons = view.reasons.copy()
        for number in map(fabric.number.__getitem__, fabric.with_unprobed_hosts):
            if self.reasons[number] == Reason.watched:
                self.reasons[number] = Reason.hosts_not_probed
        if self.blind:
            self.reasons[self.reasons == Reason.watched] = Reason.blind
        elif cells and unwatched:
            self.reasons[np.isin(cells.of_switch, list(unwatched))] = Reason.blind
        # Without the alerts and the maintenance. A view of an older release does not say what those hide.
        hidden = view.own_reasons if len(view.own_reasons) else np.uint8(Reason.blind)
        self.own_reasons = np.where(np.isin(self.reasons, OVERLAID), hidden, self.reasons)
        if restricted:
            restricted.lay_over(self.reasons)
            restricted.lay_over(self.own_reasons)
        if not (self.blindness or self.blind):
            self.blindness = _unprobed_racks(fabric, reading, self.reasons, probers, now)
        if not self.stale:
            self.reasons[[fabric.number[name] for name in maintenance if name in fabric.number]] = Reason.maintenance
        self.reasons[[fabric.number[name] for name in alerting if name in fabric.number]] = Reason.alert_open
        self._states = _STATE_OF_REASON[self.reasons]

    @property
    def unobserved(self) -> list[str]:
        return self._named("unobserved") + self.fabric.left_out

    @cached_property
    def is_unprobed(self) -> np.ndarray:
        """For each switch, whether it is not probed, now or until just now. Its notices may then be out of date, and
        new ones not back yet."""
        by_request = self.restricted.is_unprobed if self.restricted else False
        return np.asarray(np.isin(self.own_reasons, UNPROBED) | by_request | self.blind)

    @property
    def off(self) -> list[str]:
        """The switches that routing is seen to go round."""
        return [self.fabric.names[number] for number in np.flatnonzero(self._view.is_off).tolist()]

    @property
    def out_of_view(self) -> list[str]:
        """The switches that could drop everything without a page. An open alert hides that a switch's mirror is not
        known to work, and a ToR that has cut its hosts off may look like hosts that do not answer."""
        is_hidden = self.reasons == Reason.hosts_not_answering
        if len(self._view.mirrored) == len(self.reasons):
            is_hidden |= (self.reasons == Reason.alert_open) & ~self._view.mirrored
        return self.unobserved + [self.fabric.names[number] for number in np.flatnonzero(is_hidden).tolist()]

    def report(self) -> CoverageReport:
        return CoverageReport(
            stale=self.stale,
            blind=self.blind,
            paused=self.pause,
            switches=len(self.fabric) + len(self.fabric.left_out),
            healthy=self._counts["healthy"],
            faulty=self._named("faulty"),
            unobserved=self.unobserved,
            partial=self._named("partial"),
            notices=self.notices,
            suspects=self.suspects,
            untested=self.untested,
        )

    def switch(self, number: int) -> SwitchCoverage:
        return SwitchCoverage(**self._fields_of(number))

    def _fields_of(self, number: int) -> dict[str, Any]:
        reason = _REASONS[self.reasons[number]]
        return dict(
            switch=self.fabric.names[number],
            tier=self.fabric.tiers[number],
            pod=self.fabric.pods[number],
            coverage=STATES[self._states[number]],
            reason=reason.name,
            why=reason.sentence,
            floor=float(f"{self._view.floors[number]:.3g}") if reason in WITHOUT_LOSS and not self.blind else 1,
            stale=self.stale,
        )

    def port_floor(self, tor: int) -> float:
        """The bound on loss at each of its hosts' ports that no notice names; 1 if there is none."""
        return float(f"{self._port_floors[tor]:.2g}")

    def are_ports_measured(self, switch: int) -> bool:
        """Whether loss between it and its hosts would show. That takes no mirror. Above the racks the ports have no
        bounds of their own, but are part of the test for `healthy`."""
        if switch < self.fabric.first_tor:
            return self.own_reasons[switch] in (Reason.watched, Reason.hosts_not_probed)
        if self.own_reasons[switch] == Reason.no_mirror_session and not self.is_unprobed[switch]:
            return bool(len(self._view.port_floors) and self._view.port_floors[switch] < 1)
        return self.port_floor(switch) < 1

    def floors(self) -> tuple[np.ndarray, np.ndarray]:
        """For every switch: the least loss that its probes could have shown, and its `port_floor`."""
        return self._view.floors, self._port_floors

    @cached_property
    def _port_floors(self) -> np.ndarray:
        if self.blind or not len(self._view.port_floors):
            return np.ones(len(self.fabric), np.float32)
        has_untried_hosts = self.restricted.has_untried_hosts if self.restricted else False
        return np.where((self._states == STATES.index("unobserved")) | has_untried_hosts, 1, self._view.port_floors)

    def left_out(self, switch: str) -> SwitchCoverage:
        said = {"coverage": "unobserved", "reason": LEFT_OUT, "why": WHY_LEFT_OUT, "floor": 1, "stale": self.stale}
        return SwitchCoverage.model_validate({"switch": switch, "tier": "", "pod": ""} | said)

    @cached_property
    def switches_json(self) -> bytes:
        """A SwitchCoverage for each switch."""
        return to_json([*map(self._fields_of, range(len(self.fabric))), *map(self.left_out, self.fabric.left_out)])

    @cached_property
    def first_notices(self) -> list[Notice]:
        """The first few notices of each kind. A large fleet has thousands, and every open page asks a few times a
        second."""
        counts = defaultdict[str, Iterator[int]](itertools.count)
        return [notice for notice in self.notices if next(counts[notice.kind]) < NOTICES_OF_A_KIND]

    def notices_on(self, switch: str) -> list[Notice]:
        return [notice for notice in self.notices if notice.switch == switch]

    def suspect(self, switch: str) -> Suspect | None:
        return next((suspect for suspect in self.suspects if suspect.switch == switch), None)

    def status(self, api: str, expected_nodes: Iterable[str], troubles: list[str]) -> Status:
        absent, probers = (node for node in expected_nodes if node not in self._view.nodes), self.fabric.prober_names
        waiting_for = [f"{node} is not reporting" + ", or gets no probe IDs" * (node in probers) for node in absent]
        joining = [node for node, counters in self._view.nodes.items() if counters.get("joining_seconds")]
        waiting_for += [f"{node} is taking over its share" for node in joining]
        waiting_for += [f"{notice.switch}: {CUT_OFF}" for notice in self.notices if notice.text == CUT_OFF]
        if unprobed := np.count_nonzero(self.reasons == Reason.not_probed):
            waiting_for.append(f"{unprobed} switches are not being probed")
        return Status(
            api=api,
            ready=not (self.blindness or self.pause or waiting_for),
            stale=self.stale,
            blind=self.blind,
            paused=self.pause,
            waiting_for=[*filter(None, [self.pause]), *self.blindness] + ([] if self.stale else waiting_for),
            troubles=troubles + self._inference_errors(),
            coverage=self._counts,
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

    @cached_property
    def _counts(self) -> dict[State, int]:
        counts = dict(zip(STATES, np.bincount(self._states, minlength=len(STATES)).tolist(), strict=True))
        counts["unobserved"] += len(self.fabric.left_out)
        return counts

    def _named(self, state: State) -> list[str]:
        return [self.fabric.names[number] for number in np.flatnonzero(self._states == STATES.index(state)).tolist()]


class Pictures:
    """Making a picture takes a pass over every switch, so requests share one for as long as it is true. Thread-safe."""

    def __init__(self) -> None:
        self._last: tuple[tuple, tuple, Picture] | None = None

    def of(
        self,
        fabric: Fabric,
        reading: Reading,
        alerting: frozenset[str],
        now: float,
        probers: Collection[str],
        advice: str | None,
        maintenance: Iterable[str] = (),
        restricted: Restricted | None = None,
    ) -> Picture:
        """A cached `Picture`. The first three are never changed in place, so it is enough that they are the same
        objects."""
        same = fabric, reading, alerting
        last = self._last
        equal = tuple(probers), advice, tuple(maintenance), restricted
        if not (last and all(map(operator.is_, same, last[0])) and equal == last[1] and now <= last[2].expires_at):
            self._last = last = same, equal, Picture(fabric, reading, alerting, now, *equal)
        return last[2]
