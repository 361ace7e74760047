"""The faults that trials have shown. A few probes follow each, until its loss is shown to be gone."""

import math
from collections.abc import Iterator
from dataclasses import dataclass, field

import numpy as np

from hopsight.base.jit import hot
from hopsight.base.records import Part
from hopsight.cluster.experiments import AFTER, DAMAGED, DIED, HOST, PROBES
from hopsight.localizer.experiments.gear import Gear, first_port
from hopsight.localizer.experiments.table import EXIT, OUT, column_of, events_in, is_readable
from hopsight.localizer.experiments.tags import FOLLOW, MOST_FLOWS, REPLAY, flow_of, role_of, site_of
from hopsight.localizer.experiments.verdict import BACKGROUND, QUIET_SHARE, Finding, Sort
from hopsight.plan.site import Site
from hopsight.topology.graph import NONE, UPPER

ACTIVE_S = 4.5  # chosen: a fault may come and go, and rest for so long
QUIET_S = 30.0  # chosen: an alert resolves after this long without its loss, so a flapping fault is one alert
CLEAN_LOSSES = 9.0  # chosen: and only if its fault would have taken so many of the probes since
PROBED_S = 1.0  # chosen: time counts as clean while no longer than this passes between probes
SEEN_ODDS, MOST_ODDS = 3.5, 6.0  # derived: two losses close together, which background gives once in some minutes
GROWTH_ODDS, GROWTH = 6.0, 5.0  # chosen: for a loss that is so many times what was shown, which then has a new trial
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
        ("probes", "f4"),  # these three are since they were last read
        ("events", "f4"),
        ("died", "f4"),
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
    said: Part | None = None  # what its alert is to say of it
    flows: np.ndarray | None = None  # LOST_PROBE: those that are being sent again
    replays: np.ndarray = field(default_factory=lambda: np.zeros((MOST_FLOWS, 2)))
    tally: np.ndarray = field(default_factory=lambda: np.zeros(2))  # lost and sent, while it is followed
    clean_s: float = 0.0
    spared: float = 0.0  # the probes that it would have lost since it was last seen
    odds: float = MOST_ODDS  # that it is going on
    growth: float = 0.0  # the odds that it has grown
    probed_at: float = -math.inf

    @property
    def node(self) -> int:
        return self.site[0]

    def is_active(self, now: float) -> bool:
        return now - self.seen_at < ACTIVE_S

    @property
    def is_over(self) -> bool:
        return self.clean_s > QUIET_S and self.spared > CLEAN_LOSSES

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
        self._followed[self._faults.index(fault)] = *where, fault.finding.place.end, 0, 0, 0, 0

    def remove(self, fault: Fault) -> None:
        self._followed = np.delete(self._followed, self._faults.index(fault))
        self._faults.remove(fault)

    def read(self, passages: np.ndarray, now: float) -> None:
        _count(self._gear, self._followed, passages, now)

    def review(self, now: float) -> None:
        counts = self._followed[["probes", "events", "died"]].tolist()
        for fault, (probes, events, died), replays in zip(self._faults, counts, self._followed["replays"], strict=True):
            fault.replays += replays
            if probes:
                self._follow(fault, probes, events, died, now)
        self._followed["probes"] = self._followed["events"] = self._followed["died"] = self._followed["replays"] = 0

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
        fault.clean_s, fault.probed_at = fault.clean_s + min(now - fault.probed_at, PROBED_S), now
        fault.spared += probes * shown
        if events and fault.odds > SEEN_ODDS * min(rate / self._site.promise.loss * 4, 1):
            fault.seen_at, fault.clean_s, fault.spared = now, 0, 0


@hot
def _count(gear, followed, passages, now):
    for row in passages:
        (node, sending, traffic), role = site_of(row["arm"]), role_of(row["arm"])
        if (role != FOLLOW and role != REPLAY) or row["node"] != node:
            continue
        is_reply = row["rack"] != NONE and row["hop"] >= gear.levels
        for fault in followed:
            is_its_site = fault["node"] == node and fault["sending"] == sending and fault["traffic"] == traffic
            if not is_its_site or fault["is_reply"] != is_reply:
                continue
            gap, counts = np.int64(fault["gap"]), row["counts"][fault["gap"]]
            other, rival = (
                row["ahead"] if fault["end"] == EXIT else row["behind"],
                row["ahead"] if gap == AFTER else row["behind"],
            )
            port = first_port(gear, node, UPPER) + column_of(gear, node, other, row["nic"])
            if fault["port"] != NONE and port != fault["port"]:
                continue
            if role == REPLAY:
                fault["replays"][flow_of(row["arm"]), 0] += counts[PROBES]
                fault["replays"][flow_of(row["arm"]), 1] += counts[DIED]
                continue
            if rival == NONE:
                is_masked = gear.nodes[node]["loss_above"] > 5 * BACKGROUND and not counts[DIED] > 0.5 * counts[PROBES]
            else:
                is_masked = rival != HOST and gear.nodes[rival]["loss"] > 0
            if not is_masked and is_readable(gear, row, gap, now):
                fault["probes"] += counts[PROBES]
                fault["events"] += counts[DAMAGED] if fault["is_damage"] else events_in(counts)
                fault["died"] += counts[DAMAGED] if fault["is_damage"] else counts[DIED]
