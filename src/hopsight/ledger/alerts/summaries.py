"""Summaries of the alert feed, so that nobody has to read it from its start.

The feed is cut into pages of PAGE events. For each full page the ledger keeps where the events of the alerts that were
open at its end are, and an index of its own events by switch and by probe. Both follow from the feed alone, so any
api node writes those that are missing, and they go back with the feed in a restore.
"""

import math
import threading
from collections.abc import Iterator, Sequence
from contextlib import suppress
from typing import NamedTuple

import numpy as np

from hopsight.base.records import AlertEvent
from hopsight.ledger import codec, keys
from hopsight.ledger.alerts import packed
from hopsight.ledger.alerts.backwards import Positions, open_before
from hopsight.ledger.alerts.state import AlertState
from hopsight.ledger.archive.alert_files import AlertFiles, AlertHole
from hopsight.ledger.etcd.calls import (
    MAX_TXN_OPS,
    Etcd,
    LedgerUnavailable,
    Message,
    get,
    get_under,
    holds,
    put,
    times_written,
)
from hopsight.ledger.lineage import Lineage
from hopsight.ledger.rollback import in_generation

PAGE = 500  # a part of the stored form
INDEXES_PER_READ = 100
FEW_PAGES = 3  # chosen: so many are read and decoded in a fraction of a second


class GenerationOver(LedgerUnavailable):
    """The ledger has begun another generation, in which positions may mean other events."""


class _Index(NamedTuple):
    switches: np.ndarray  # for each event, the `hash` of its switch: as names, a million would take 200 MB
    probes: np.ndarray  # uint64. For each event that lists probes: its position, and their lowest and highest ID


class AlertSummaries:
    """The summaries of one generation of the ledger. Thread-safe. Any method may raise LedgerUnavailable."""

    def __init__(self, etcd: Etcd, lineage: Lineage, files: AlertFiles | None = None) -> None:
        self.lineage, self._etcd, self._files = lineage, etcd, files
        self._indexes: list[_Index] = []  # of the first pages, as far as they have been needed
        self._summarizing, self._indexing = threading.Lock(), threading.Lock()

    def open_at(self, position: int, recent: float = math.inf) -> AlertState:
        """The alerts that were open after that position, and any that ended since the last full page before it.
        If that page was filled after the time `recent`, those that ended in it are there too."""
        start = max(position - 1, 0) // PAGE * PAGE
        if start and next(self.events_at([start])).at > recent:
            start -= PAGE
        found = self._open_without_summaries(start)
        positions = sorted(at for own in (self._open_after(start) if found is None else found).values() for at in own)
        events = [*self.events_at(positions), *self.events_between(start, position)]
        positions += range(start + 1, position + 1)
        return AlertState(lineage=self.lineage).followed_by(events).renumbered(positions, position)

    def summarize(self, position: int) -> None:
        """Writes the summaries that are missing up to there."""
        self._open_after(position // PAGE * PAGE)

    def positions_of(self, switch: str, position: int) -> list[int]:
        """The positions of the switch's events in the full pages up to `position`."""
        pages = (index.switches for index in self._indexes_to(position))
        return (1 + np.flatnonzero(np.concatenate([np.zeros(0, np.int64), *pages]) == hash(switch))).tolist()

    def may_list(self, probe_id: int, position: int) -> list[int]:
        """The positions of the events that may list the probe, in the full pages up to there."""
        wanted, pages = np.uint64(probe_id), (index.probes for index in self._indexes_to(position))
        at, lowest, highest = np.concatenate([np.zeros((0, 3), np.uint64), *pages]).T
        return at[(lowest <= wanted) & (wanted <= highest)].tolist()

    def events_at(self, positions: Sequence[int]) -> Iterator[AlertEvent]:
        """Read as they are needed. Raises AlertHole."""
        per_read = MAX_TXN_OPS - 2
        for start in range(0, len(positions), per_read):
            wanted = positions[start : start + per_read]
            for at, stored in zip(
                wanted, self._read(*(get(keys.numbered(keys.ALERT, at)) for at in wanted)), strict=True
            ):
                yield codec.decode_alert(stored[0].value) if stored else self._moved([at])[0]

    def events_between(self, after: int, last: int) -> list[AlertEvent]:
        """Raises AlertHole."""
        (stored,) = self._read(between(keys.ALERT, after, last))
        if len(stored) == last - after:
            return [codec.decode_alert(event.value) for event in stored]
        return (
            [*self.events_at(range(after + 1, last + 1))]
            if last > end_of_page(after + 1)
            else self._moved(range(after + 1, last + 1))
        )

    def _moved(self, positions: Sequence[int]) -> list[AlertEvent]:
        """Reads moved events, which must be in order and of one page, from the ledger's copy or else from the file."""
        listing = get(keys.numbered(keys.ALERTS_FILE, end_of_page(positions[0])))
        packs, listed = self._read(packed.read_of(positions[0], positions[-1]), listing)
        if (kept := packed.lines_in(packs)).keys() >= set(positions):
            return [codec.alert_from_json(kept[at]) for at in positions]
        if not (listed and self._files):
            raise LedgerUnavailable(
                f"the ledger lacks some of the alert events at positions {positions[0]} to {positions[-1]}"
            )
        try:
            lines = self._files.read(codec.unpack(listed[0].value)["name"])
        except AlertHole as hole:
            hole.cursor = self.lineage.cursor("alerts", hole.last)
            raise
        return [codec.alert_from_json(lines[(at - 1) % PAGE]) for at in positions]

    def _read(self, *gets: Message) -> list[Sequence[Message]]:
        *stored, generation = self._etcd.read(*gets, get(keys.GENERATION))
        if keys.number_held(generation) != self.lineage.current.id:
            raise GenerationOver("the ledger has just recovered from an outage; ask again")
        return stored

    def _stored_between(self, after: int, last: int) -> list[bytes]:
        (stored,) = self._read(between(keys.ALERT, after, last))
        if len(stored) != last - after:
            raise LedgerUnavailable(f"the ledger lacks some of the alert events at positions {after + 1} to {last}")
        return [event.value for event in stored]

    def _open_without_summaries(self, end: int) -> Positions | None:
        """Works out the open alerts at a page near the feed's end. None if a summary is near, so that that is quick."""
        if (
            end <= FEW_PAGES * PAGE
            or self._read(between(keys.ALERTS_OPEN, end - FEW_PAGES * PAGE, end, keys_only=True))[0]
        ):
            return None
        stored, counter = self._read(get_under(keys.LATEST_ALERT), get(keys.ALERT_COUNTER))
        latest, last = [codec.decode_alert(event.value) for event in stored], times_written(counter)
        if last > end + FEW_PAGES * PAGE or sum(event.seq for event in latest) != last:  # each event has its own `seq`
            return None
        pages = ((start, self._stored_between(start, start + PAGE)) for start in range(end - PAGE, -1, -PAGE))
        earlier = (each for start, page in pages for each in reversed([*enumerate(page, start + 1)]))
        return open_before(self.events_between(end, last), latest, earlier)

    def _open_after(self, end: int) -> Positions:
        """The open alerts' positions after `end`, which is that of a page."""
        if not end:
            return {}
        if stored := self._read(get(keys.numbered(keys.ALERTS_OPEN, end)))[0]:
            return decode_open(stored[0].value)
        with self._summarizing:
            (earlier,) = self._read(between(keys.ALERTS_OPEN, 0, end, keys_only=True))
            reached, still_open = 0, Positions()
            if earlier:
                reached = keys.number_in(earlier[-1].key)
                still_open = decode_open(keys.value_held(*self._read(get(earlier[-1].key))))
            for start in range(reached, end, PAGE):
                self._summarize_page(start, still_open)
            return still_open

    def _summarize_page(self, start: int, still_open: Positions) -> None:
        """Brings `still_open` up to the page's end. If the ledger takes no writes, alerts can still be read."""
        end, stored = start + PAGE, self._stored_between(start, start + PAGE)
        events = [codec.decode_alert(event) for event in stored]
        for at, event in enumerate(events, start + 1):
            still_open.setdefault(event.switch, []).append(at)
            if event.state == "resolved":
                del still_open[event.switch]
        unchanged = [in_generation(self.lineage.current.id), holds(keys.numbered(keys.ALERT, end), stored[-1])]
        summary = {keys.ALERTS_OPEN: codec.pack(open=still_open), keys.ALERTS_INDEX: _encode_index(start, events)}
        with suppress(LedgerUnavailable):
            self._etcd.txn(unchanged, [put(keys.numbered(prefix, end), value) for prefix, value in summary.items()])

    def _indexes_to(self, position: int) -> list[_Index]:
        while len(self._indexes) < position // PAGE:
            with self._indexing:
                self._read_indexes(position)
        return self._indexes[: position // PAGE]

    def _read_indexes(self, position: int) -> None:
        reached = PAGE * len(self._indexes)
        last = max(reached, min(position, reached + PAGE * INDEXES_PER_READ))
        (found,) = self._read(between(keys.ALERTS_INDEX, reached, last))
        stored = {keys.number_in(index.key): index.value for index in found}
        for end in range(reached + PAGE, last + 1, PAGE):
            if end not in stored:  # its write failed
                stored[end] = _encode_index(end - PAGE, self.events_between(end - PAGE, end))
                with suppress(LedgerUnavailable):
                    self._etcd.txn(
                        [in_generation(self.lineage.current.id)],
                        [put(keys.numbered(keys.ALERTS_INDEX, end), stored[end])],
                    )
            fields = codec.unpack(stored[end], "switches probes")
            switches = np.zeros(PAGE, np.int64)
            for switch, positions in fields["switches"].items():
                for at in positions:
                    switches[(at - 1) % PAGE] = hash(switch)
            self._indexes.append(_Index(switches, np.array(fields["probes"], np.uint64).reshape(-1, 3)))


def end_of_page(position: int) -> int:
    return -(-position // PAGE) * PAGE


def decode_open(stored: bytes) -> Positions:
    return codec.unpack(stored, "open")["open"]


def between(prefix: bytes, after: int, last: int, **options: object) -> Message:
    return get(keys.numbered(prefix, after + 1), range_end=keys.numbered(prefix, last + 1), **options)


def _encode_index(start: int, events: list[AlertEvent]) -> bytes:
    switches, probes = Positions(), []
    for at, event in enumerate(events, start + 1):
        switches.setdefault(event.switch, []).append(at)
        if listed := [int(probe.probe_id) for part in event.all_parts for probe in part.evidence]:
            probes.append((at, min(listed), max(listed)))
    return codec.pack(switches=switches, probes=probes)
