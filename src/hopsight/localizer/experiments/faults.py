"""The faults that trials have shown. A few probes follow each, until its loss is shown to be gone."""

import math
from collections.abc import Iterator
from dataclasses import dataclass, field

import numpy as np

from hopsight.base.jit import hot, inner, signed
from hopsight.base.records import Part
from hopsight.cluster.experiments import AFTER, DAMAGED, DIED, ENTIRE, HOST, PROBES
from hopsight.localizer.experiments.gear import Gear, first_port, is_of_reply
from hopsight.localizer.experiments.spell import CleanSpell
from hopsight.localizer.experiments.table import EXIT, OUT, column_of, events_in, is_readable
from hopsight.localizer.experiments.tags import FOLLOW, MOST_FLOWS, REPLAY, flow_of, is_of_census, role_of, site_of
from hopsight.localizer.experiments.verdict import BACKGROUND, QUIET_SHARE, Finding, Sort
from hopsight.plan.site import Site
from hopsight.topology.graph import LOWER, NONE, UPPER

ACTIVE_S = 4.5  # chosen: a fault may come and go, and rest for so long
CLEAN_LOSSES = 9.0  # chosen: an alert resolves only if its fault would have taken so many of the probes since
SEEN_ODDS, MOST_ODDS = 3.5, 6.0  # derived: two losses close together, which background gives once in some minutes
GROWTH_ODDS, GROWTH = 6.0, 5.0  # chosen: for a loss that is so many times what was shown, which then has a new trial
LEAST_MISSED = 0.01  # chosen: of its copies, what any mirror may have missed just now
REPLAYED = 30  # chosen: probes of one flow, all lost, show that it is always lost

FOLLOWED = np.dtype(
    [
        ("node", "i4"),
        ("port", "i4"),
        ("sending", "u1"),
        ("traffic", "u1"),
        ("is_reply", "?"),
        ("is_damage", "?"),
        ("gap", "i1"),
        ("end", "i1"),
        ("probes", "f4"),  # the rest are since they were last read
        ("events", "f4"),
        ("died", "f4"),
        ("is_hidden", "?"),  # runs were lost whole that a known fault elsewhere may have taken
        ("replays", "f4", (MOST_FLOWS, 2)),  # sent and lost
    ],
    align=True,
)


@dataclass(eq=False)
class Fault:
    site: tuple[int, int, int]
    leg: int
    gap: int
    finding: Finding
    port: int  # for a fault on one link; or else NONE
    found_at: float
    proved_at: float  # by a verdict of this localizer's, last; -inf if it was only read from an alert
    seen_at: float
    counted_from: float = -math.inf  # the losses of its last verdict are from then on
    cleared: tuple[int, ...] = ()  # the neighbours that its controls spared
    said: Part | None = None  # what its open alert says of it
    flows: np.ndarray | None = None  # LOST_PROBE: those that are being sent again
    replays: np.ndarray = field(default_factory=lambda: np.zeros((MOST_FLOWS, 2)))
    tally: np.ndarray = field(default_factory=lambda: np.zeros(2))  # lost and sent, while it is followed
    spell: CleanSpell = field(default_factory=CleanSpell)  # since it was last seen
    odds: float = MOST_ODDS  # that it is going on
    growth: float = 0.0  # the odds that it has grown
    listed: np.ndarray | None = None  # LOST_PROBE: its evidence, if no trial showed it; see `stopped.py`
    was_seen: bool = False  # going on, by this localizer; it may only have read the fault's alert
    may_be_wider: bool = False  # than the link on which it was found: see `extent.py`
    is_merged: bool = False  # it was found as several faults on single links

    @property
    def node(self) -> int:
        return self.site[0]

    def is_active(self, now: float) -> bool:
        return now - self.seen_at < ACTIVE_S

    @property
    def is_over(self) -> bool:
        return self.spell.is_long_enough and self.spell.spared > CLEAN_LOSSES

    @property
    def clean_s(self) -> float:
        return self.spell.seconds

    def note_seen(self, now: float) -> None:
        self.seen_at, self.spell, self.was_seen = now, CleanSpell(probed_at=now), True

    @property
    def is_black_hole(self) -> bool | None:
        """Whether the flows that were lost are lost every time. None until that is known."""
        if self.flows is None or not len(self.flows):
            return False if self.finding.sort in (Sort.damage, Sort.queue) else None
        sent, lost = self.replays[: len(self.flows)].T
        dead, alive = np.sum((sent >= REPLAYED) & (lost >= 0.97 * sent)), np.sum(lost < 0.8 * sent - 2)
        return True if dead > max(1, len(sent) / 2) else False if alive >= len(sent) / 2 else None


class Faults:
    def __init__(self, site: Site, gear: Gear) -> None:
        self._site, self._gear = site, gear
        self._faults: list[Fault] = []
        self._followed = np.zeros(0, FOLLOWED)

    def __iter__(self) -> Iterator[Fault]:
        return iter([*self._faults])

    def at(self, node: int) -> list[Fault]:
        return [fault for fault in self._faults if fault.node == node]

    def add(self, fault: Fault) -> None:
        self._faults.append(fault)
        self._followed = np.append(self._followed, np.zeros(1, FOLLOWED))
        self.note_changed(fault)

    def note_changed(self, fault: Fault) -> None:
        node, sending, traffic = fault.site
        where = node, fault.port, sending, traffic, fault.leg != OUT, fault.finding.sort is Sort.damage, fault.gap
        self._followed[self._faults.index(fault)] = *where, fault.finding.place.end, 0, 0, 0, False, 0

    def remove(self, fault: Fault) -> None:
        self._followed = np.delete(self._followed, self._faults.index(fault))
        self._faults.remove(fault)

    def read(self, passages: np.ndarray, now: float) -> None:
        _count(self._gear, self._followed, passages, now)

    def review(self, now: float) -> None:
        followed = self._followed
        counts = followed[["probes", "events", "died", "is_hidden"]].tolist()
        for fault, (probes, events, died, is_hidden), replays in zip(
            self._faults, counts, followed["replays"], strict=True
        ):
            fault.replays += replays
            if probes:
                self._follow(fault, probes, events, died, now)
            if is_hidden and fault.finding.sort is Sort.outage:
                fault.spell.note_gap(0)
        followed[["probes", "events", "died", "is_hidden", "replays"]] = 0

    def _follow(self, fault: Fault, probes: float, events: float, died: float, now: float) -> None:
        """Running tests of the fault against background, and of a far worse one against the fault."""
        shown = fault.finding.rate
        rate = min(max(shown, 2.5 * BACKGROUND), self._site.promise.loss)
        fault.odds = min(max(fault.odds + events * math.log(rate / BACKGROUND) - probes * rate, 0), MOST_ODDS)
        worse = GROWTH * shown if fault.finding.is_critical else self._site.alerting.critical
        fault.growth = max(
            fault.growth - min(events, 3) * math.log(QUIET_SHARE) - probes * worse * (1 - QUIET_SHARE), 0
        )
        fault.tally += died, probes
        fault.spell.add(probes * shown, now)
        if events and fault.odds > SEEN_ODDS * min(rate / self._site.promise.loss * 4, 1):
            fault.note_seen(now)


@inner
def unnamed_loss(gear, row, gap):
    """The share of routed probes that known faults take in that gap, where no copy shows which way they were sent."""
    near, side = row["node"] if gap == AFTER else row["behind"], UPPER if is_of_reply(gear, row) else LOWER
    if near < 0:
        return 1.0
    first, end, total = first_port(gear, near, side), first_port(gear, near, side + 1), 0.0
    for port in range(first, end):
        peer = gear.graph.peer[port]
        if peer != site_of(row["arm"])[0]:
            total += gear.nodes[peer]["loss"] + gear.links[port]["loss"]
    return total / (end - first) + LEAST_MISSED * gear.nodes[near]["loss_above"] * (side == UPPER)


@inner
def _is_at_its_port(gear, fault, row):
    """Or may be, for all that the copies show."""
    other = row["ahead"] if fault["end"] == EXIT else row["behind"]
    port = first_port(gear, fault["node"], UPPER) + column_of(gear, fault["node"], other, row["nic"])
    return fault["port"] == NONE or other == NONE or port == fault["port"]


@inner
def _add(gear, fault, row, now):
    """A probe that is lost on a way which no copy names may be this fault's. To leave those out and count the ones that
    pass would give a false all-clear."""
    gap, counts = np.int64(fault["gap"]), row["counts"][fault["gap"]]
    rival = row["ahead"] if gap == AFTER else row["behind"]
    if rival == NONE or row["node"] == NONE:
        if unnamed_loss(gear, row, gap) > 5 * BACKGROUND:
            fault["is_hidden"] |= counts[ENTIRE] > 0
            return
    elif rival != HOST and gear.nodes[rival]["loss"] > 0:
        return
    if is_readable(gear, row, gap, now):
        fault["probes"] += counts[PROBES] * (row["node"] != NONE or counts[DIED] > 0)
        fault["events"] += counts[DAMAGED] if fault["is_damage"] else events_in(counts)
        fault["died"] += counts[DAMAGED] if fault["is_damage"] else counts[DIED]


@hot
def _count(gear, followed, passages, now):
    for row in passages:
        (node, sending, traffic), role = site_of(row["arm"]), role_of(row["arm"])
        if is_of_census(row["arm"]):
            node, role = signed(row["node"]), FOLLOW
        is_reply = is_of_reply(gear, row)
        level = (
            2 * gear.graph.level[gear.first_tor + row["rack"]] + 1 - row["hop"] if is_reply else np.int64(row["hop"])
        )
        is_there = row["node"] == node or (row["node"] == NONE and level == gear.graph.level[node])
        for fault in followed[: len(followed) * (is_there and (role == FOLLOW or role == REPLAY))]:  # noqa: SIM109
            is_its_site = fault["node"] == node and fault["sending"] == sending and fault["traffic"] == traffic
            if not is_its_site or fault["is_reply"] != is_reply or not _is_at_its_port(gear, fault, row):
                continue
            if role == REPLAY:
                fault["replays"][flow_of(row["arm"]), 0] += row["counts"][fault["gap"], PROBES]
                fault["replays"][flow_of(row["arm"]), 1] += row["counts"][fault["gap"], DIED]
            else:
                _add(gear, fault, row, now)
