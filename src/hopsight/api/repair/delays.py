"""The probers' round trips, joined into one table for the fleet."""

import math
from collections.abc import Iterator, Sequence

import numpy as np

from hopsight.api.coverage import Picture
from hopsight.api.repair.schema import DelayTable
from hopsight.base.repairs import DelayReport, StandingQueue
from hopsight.ledger.repairs import delays
from hopsight.ledger.repairs.happening import Happening

FRESH_S = 15.0  # derived: two of a prober's reports, and the time to read them
STANDING_QUEUE = "standing_queue"


class Delays:
    """One thread calls `take`, and any may read. Times are on this process's monotonic clock."""

    def __init__(self, classes: Sequence[str]) -> None:
        self.classes, self._read_at = classes, -math.inf
        self._reports: dict[str, tuple[int, float, DelayReport]] = {}  # each with its revision, and its least age

    def take(self, records: dict[str, tuple[int, bytes]], asked_at: float) -> None:
        """A record is known only to be younger than the last reading that lacked it."""
        known = self._reports
        self._reports = {
            prober: known[prober]
            if prober in known and known[prober][0] == revision
            else (revision, self._read_at, delays.decode(record))
            for prober, (revision, record) in records.items()
        }
        self._read_at = asked_at

    def _fresh(self, picture: Picture, now: float) -> list[DelayReport]:
        reports = sorted(self._reports.values(), key=lambda each: each[0])
        return [r for _, at, r in reports if now - at < FRESH_S and r.topology == picture.fabric.fingerprint]

    def seconds(self, picture: Picture, now: float) -> np.ndarray:
        """The p50 and the p99, by rack and class; NaN where they are not known."""
        table = np.full((2, len(picture.fabric) - picture.fabric.first_tor, len(self.classes)), np.nan)
        for report in (each for each in self._fresh(picture, now) if each.p50_s.shape[1] == len(self.classes)):
            table[:, report.first_rack : report.first_rack + len(report.p50_s)] = report.p50_s, report.p99_s
        return table

    def queues(self, picture: Picture, now: float) -> list[StandingQueue]:
        found = {(q.switch, q.peer, q.traffic_class): q for report in self._fresh(picture, now) for q in report.queues}
        return [found[key] for key in sorted(found)]

    def table(self, picture: Picture, now: float) -> DelayTable:
        fabric, in_ms = picture.fabric, (1000 * self.seconds(picture, now)).round(3)
        p50_ms, p99_ms = (dict(zip(self.classes, np.ma.masked_invalid(each).T.tolist(), strict=True)) for each in in_ms)
        racks, pods = fabric.names[fabric.first_tor :], fabric.pods[fabric.first_tor :]
        return DelayTable(
            stale=picture.stale, racks=racks, pods=pods, p50_ms=p50_ms, p99_ms=p99_ms, queues=self.queues(picture, now)
        )


def of_queues(queues: list[StandingQueue], since: float, now: float) -> Iterator[Happening]:
    for queue in queues:
        tag, places = f"{queue.peer}/{queue.traffic_class}", [(queue.switch, queue.peer, None, None)]
        yield Happening("queue", queue.switch, tag, STANDING_QUEUE, queue.sentence, [[since, now]], places)
