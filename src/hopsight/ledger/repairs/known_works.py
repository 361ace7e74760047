"""The newest maintenance that a node knows of, whether it read that itself or another node told it.

Without the ledger nothing deletes a maintenance whose time is up, so each is also counted down here.
"""

import math
import threading
import time
from typing import NamedTuple

from pydantic import BaseModel

from hopsight.base.repairs import Work
from hopsight.ledger import codec, keys
from hopsight.ledger.etcd.calls import Etcd, found, get, get_under, times_written
from hopsight.ledger.repairs.countdown import TICK_S, Note, span_of
from hopsight.ledger.repairs.ended import Ended

DELETED_WITHIN_S = 2 * TICK_S  # derived: while there is a ledger, its countdown comes first and records the end
Moment = tuple[int, int]  # the ledger's generation and revision
NEVER: Moment = -1, 0


class WorksReading(BaseModel):
    """All maintenance at one moment of the ledger, as one node tells it to another."""

    moment: Moment
    works: list[Work]
    ended: list[Ended]
    left_s: dict[str, float]  # by `span_of`; at most
    alert_events: int = 0  # in the feed


class _Known(NamedTuple):
    reading: WorksReading
    due: dict[str, float]  # by the monotonic clock, like the next
    since: float


class KnownWorks:
    """Thread-safe. Only `read` waits for anything."""

    def __init__(self) -> None:
        self._known = _Known(WorksReading(moment=NEVER, works=[], ended=[], left_s={}), {}, -math.inf)
        self._lock = threading.Lock()

    @property
    def moment(self) -> Moment:
        return self._known.reading.moment

    @property
    def ended(self) -> list[Ended]:
        return self._known.reading.ended

    @property
    def alert_events(self) -> int:
        return self._known.reading.alert_events

    def in_force(self) -> list[Work]:
        (reading, due, _), now = self._known, time.monotonic()
        lasting = (work for work in reading.works if now < due[span_of(work)] + DELETED_WITHIN_S)
        return [work for work in lasting if work.is_in_force(time.time())]

    def read(self, etcd: Etcd) -> None:
        """Raises LedgerUnavailable."""
        prefixes = keys.MAINTENANCE, keys.LINK_MAINTENANCE, keys.LINK_MAINTENANCE_ENDED, keys.MAINTENANCE_LEFT
        asked_at, reads = time.monotonic(), [*map(get_under, prefixes), get(keys.GENERATION), get(keys.ALERT_COUNTER)]
        switches, links, ends, noted, generation, alerts = found(reply := etcd.txn((), reads))
        works = [codec.decode_plain(Work, record.value) for record in (*switches, *links)]
        left_s = {span_of(work): work.for_s for work in works}
        for note in (codec.decode_model(Note, record.value) for record in noted):
            left_s = {span: min(seconds, note.left_s.get(span, seconds)) for span, seconds in left_s.items()}
        ended = [codec.decode_plain(Ended, record.value) for record in ends]
        moment = keys.number_held(generation), reply.header.revision
        reading = WorksReading(
            moment=moment, works=works, ended=ended, left_s=left_s, alert_events=times_written(alerts)
        )
        self.learn(reading, asked_at)

    def learn(self, reading: WorksReading, asked_at: float | None = None) -> None:
        """Takes the reading if it is newer. One that this node has just `asked_at` the ledger for is newer whatever its
        moment, since a restore takes the revisions back."""
        with self._lock:
            known, now = self._known, time.monotonic()
            if reading.moment > known.reading.moment or (asked_at is not None and asked_at >= known.since):
                due = {span: min(now + left, known.due.get(span, math.inf)) for span, left in reading.left_s.items()}
                self._known = _Known(reading, due, now if asked_at is None else asked_at)

    def newer_than(self, moment: Moment | None) -> WorksReading | None:
        """What to tell a node that knows of that moment. One of an earlier release gives none, and is told nothing."""
        (reading, due, _), now = self._known, time.monotonic()
        if moment is None or reading.moment <= moment:
            return None
        return reading.model_copy(update={"left_s": {span: at - now for span, at in due.items()}})
