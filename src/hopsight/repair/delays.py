"""The probers' round trips, joined into one table for the fleet."""

import math
from collections.abc import Iterable, Iterator, Sequence
from typing import Self

import numpy as np

from hopsight.base.config import Probing
from hopsight.base.notice_kinds import STANDING_QUEUE
from hopsight.base.repairs import DelayReport, Pause, StandingQueue
from hopsight.ledger.repairs import delays
from hopsight.ledger.repairs.happening import Happening
from hopsight.plan.classes import class_names, parts_of
from hopsight.repair.pauses import Delay, Spread, joined, of_pauses
from hopsight.repair.schema import DelayTable
from hopsight.repair.slow_racks import SlowRacks
from hopsight.status.coverage import Picture
from hopsight.topology.fabric import Fabric
from hopsight.topology.graph import NONE
from hopsight.topology.renumbering import carry

FRESH_S = 15.0  # derived: two of a prober's reports, and the time to read them
SETTLE_S = 10.0  # derived: a prober's late loopbacks count for 5 s, and its next word takes up to 3 s to be read
TOPOLOGIES_KEPT = 16  # derived: for that long, with a change every second


class Delays:
    """One thread calls `take`, and any may read. Times are on this process's monotonic clock."""

    def __init__(self, classes: Sequence[str], lossless: Sequence[str] = ()) -> None:
        self.classes, self._read_at, self._lossless, self._spread = classes, -math.inf, [*lossless], Spread(lossless)
        self._reports: dict[str, tuple[int, float, DelayReport]] = {}  # each with its revision, and its least age
        self._racks: dict[int, list[str]] = {}  # their names, in each of the last topologies that were shown
        self._numbered: tuple[object, dict[str, int]] = None, {}  # the last of those, and its racks' numbers
        self._held_at: dict[tuple[str, str], float] = {}  # by class and switch, when it last had a pause
        self._due_at: dict[tuple[str, str], float] = {}  # by class and link between switches, when it may be listed

    @classmethod
    def of(cls, probing: Probing, fabric: Fabric) -> Self:
        lossless = (parts_of(name)[0] for name, traffic in probing.classes.items() if traffic.lossless)
        return cls(class_names(probing, fabric), [*dict.fromkeys(lossless)])

    def take(self, records: dict[str, tuple[int, bytes]], asked_at: float) -> None:
        """Takes in the probers' reports on delay. A record is known only to be younger than the last reading that
        lacked it."""
        known = self._reports
        self._reports = {
            prober: known[prober]
            if prober in known and known[prober][0] == revision
            else (revision, self._read_at, delays.decode(record))
            for prober, (revision, record) in records.items()
        }
        self._read_at = asked_at

    def _fresh(self, picture: Picture, now: float) -> list[tuple[DelayReport, list[str]]]:
        """The fresh reports, each with the racks of its topology."""
        reports = sorted(self._reports.values(), key=lambda each: each[0])
        if (fabric := picture.fabric).fingerprint not in (known := self._racks):
            kept = [*known.items()][1 - TOPOLOGIES_KEPT :]
            self._racks = known = dict([*kept, (fabric.fingerprint, fabric.names[fabric.first_tor :])])
        return [(r, known[r.topology]) for _, at, r in reports if now - at < FRESH_S and r.topology in known]

    def seconds(self, picture: Picture, now: float) -> np.ndarray:
        """The p50 and the p99, by rack and class; NaN where they are not known."""
        table = np.full((2, len(picture.fabric) - picture.fabric.first_tor, len(self.classes)), np.nan)
        if (numbered := self._numbered)[0] is not picture.fabric:
            racks = picture.fabric.names[picture.fabric.first_tor :]
            numbered = self._numbered = picture.fabric, {name: rack for rack, name in enumerate(racks)}
        number = numbered[1]
        for report, racks in self._fresh(picture, now):
            for trips in report.stretches if report.p50_s.shape[1] == len(self.classes) else ():
                own = np.array([number.get(name, NONE) for name in racks[trips.first_rack :][: len(trips.p50_s)]])
                carry(own, trips.p50_s, table[0])
                carry(own, trips.p99_s, table[1])
        # The latest replies are not timed, so such a rack's figures would be those of its quickest hosts.
        overloaded = {notice.switch for notice in picture.notices if notice.kind == "hosts_overloaded"}
        table[:, [number[name] for name in overloaded & number.keys()]] = np.nan
        return table

    def pauses(self, picture: Picture, now: float) -> list[Pause]:
        """The report of a port that only passed a pause on can outlast that of the port where it began."""
        pauses = self._settled([pause for report, _ in self._fresh(picture, now) for pause in report.pauses], now)
        held_at = {key: at for key, at in self._held_at.items() if now - at < FRESH_S}
        self._held_at = held_at = held_at | {(pause.traffic_class, pause.switch): now for pause in pauses}
        return joined((pause for pause in pauses if pause.switch in picture.fabric.number), held_at)

    def _settled(self, pauses: list[Pause], now: float) -> list[Pause]:
        """As a storm ends, its ports are cleared one by one, and for a while the last ones seem to be where it began.
        So a port between switches that turns up within FRESH_S of another pause must last for SETTLE_S."""
        stormy, due_at = {name for (name, _), at in self._held_at.items() if now - at < FRESH_S}, {}
        for it in (pause for pause in pauses if not pause.address):
            key = it.traffic_class, it.link
            due_at[key] = self._due_at.get(key, now + SETTLE_S * (it.traffic_class in stormy))
        self._due_at = due_at
        return [it for it in pauses if it.address or due_at[it.traffic_class, it.link] <= now]

    def queues(self, picture: Picture, now: float) -> list[StandingQueue]:
        """Without those that may have spread from a pause."""
        paused = {pause.traffic_class for pause in self.pauses(picture, now)}
        return [queue for queue in self._all_queues(picture, now) if parts_of(queue.traffic_class)[0] not in paused]

    def happenings(
        self, picture: Picture, others: Iterable[Happening], slow_racks: SlowRacks, span: list[float], now: float
    ) -> Iterator[Happening]:
        """The `others`; and the pauses, standing queues and slow racks, as having held for that `span` of wall time."""
        slow = list[Delay]()
        for other in others:
            if self._lossless and other.kind == "slow_replies":
                slow.append((None, other))
            else:
                yield other
        slow += [(queue.traffic_class, _of_queue(queue, span)) for queue in self._all_queues(picture, now)]
        racks = slow_racks.happenings(picture.fabric, self.seconds(picture, now), *span)
        slow += [(slow_racks.class_of(rack), rack) for rack in racks]
        yield from of_pauses(pauses := self.pauses(picture, now), *span)
        yield from self._spread.marked(picture.fabric, slow, pauses, now)

    def _all_queues(self, picture: Picture, now: float) -> list[StandingQueue]:
        queues = (queue for report, _ in self._fresh(picture, now) for queue in report.queues)
        kept = (q for q in queues if q.switch in picture.fabric.number or q.switch in picture.fabric.prober_names)
        found = {(q.switch, q.peer, q.traffic_class): q for q in kept}
        return [found[key] for key in sorted(found)]

    def table(self, picture: Picture, now: float) -> DelayTable:
        fabric, in_ms = picture.fabric, (1000 * self.seconds(picture, now)).round(3)
        p50_ms, p99_ms = (dict(zip(self.classes, np.ma.masked_invalid(each).T.tolist(), strict=True)) for each in in_ms)
        racks, pods = fabric.names[fabric.first_tor :], fabric.pods[fabric.first_tor :]
        return DelayTable(
            stale=picture.stale,
            racks=racks,
            pods=pods,
            p50_ms=p50_ms,
            p99_ms=p99_ms,
            queues=self.queues(picture, now),
            lossless=self._lossless,
            pauses=self.pauses(picture, now),
        )


def _of_queue(queue: StandingQueue, span: list[float]) -> Happening:
    tag, places = f"{queue.peer}/{queue.traffic_class}", [(queue.switch, queue.peer, None, None)]
    return Happening("queue", queue.switch, tag, STANDING_QUEUE, queue.sentence, [span], places)
