"""The history of coverage, notices and maintenance, by the minute, the ten minutes and the hour: see stretch.py.

A day is read as whole hours and the shorter stretches at its ends, so it takes some fifty records at any size.
"""

from collections.abc import Callable, Iterator, Sequence
from dataclasses import replace
from functools import cache
from itertools import chain

import numpy as np

from hopsight.ledger import ages, codec, keys
from hopsight.ledger.archive.index import as_read
from hopsight.ledger.etcd.calls import Etcd, Message, delete, end_of, found, get, get_under, put, unchanged_since
from hopsight.ledger.repairs.stretch import Stretch

WIDTHS = 3600, 600, 60
KEPT_S = {600: 2 * 86_400, 60: 3 * 3600}  # chosen: hours stay for the archive's retention
EXPIRY_SLACK_S = 600  # chosen: what a reader counts on must not expire by another node's clock
LONGEST_OVERSTAY_S = 2 * WIDTHS[0] + EXPIRY_SLACK_S  # derived: of an hour's start, past the retention
READ_AT_ONCE = 12
KEPT_DECODED = 64  # derived: a day's stretches, which take about 1 MB each at 12,000 switches
IDENTITY_FORM = 2  # stored with a topology's identities. Those of two formulas cannot be compared


class TimelineStore:
    """Reads and writes the timeline. Thread-safe. Any method may raise LedgerUnavailable."""

    def __init__(self, etcd: Etcd, identities_of: Callable[[int], np.ndarray | None] = lambda _: None) -> None:
        """`identities_of` works out the identities of a past topology, if that is still stored."""
        self._etcd, self._identities_of = etcd, cache(identities_of)
        self._decoded: dict[tuple[bytes, int], Stretch] = {}  # by key and revision; replaced, never changed

    def add(self, minute: Stretch, identities: np.ndarray) -> None:
        """`identities` tell a reader which of its switches are those of another topology. What was stored of the same
        time under others is merged in, so a topology that keeps changing takes no more room."""
        switches_key = keys.numbered(keys.TIMELINE_SWITCHES, minute.topology)
        switches = codec.pack(identities=identities.tobytes(), form=IDENTITY_FORM)
        for own in (minute.widened(width) for width in WIDTHS):
            key, same_time = key_of(own), get_under(_key(own.width, own.start) + b"/", limit=READ_AT_ONCE)
            while True:
                stored, listed, has_switches = self._etcd.read(get(key), same_time, get(switches_key, keys_only=True))
                others = [entry for entry in listed if entry.key != key]
                for stretch in (Stretch.decode(entry.value) for entry in (*stored, *others)):
                    if stretch.topology != own.topology:
                        stretch.renumber(self.identities(stretch.topology), identities)
                    own.take_in(stretch)
                writes = [put(key, own.encode()), *(delete(entry.key) for entry in others)]
                writes += [] if has_switches else [put(switches_key, switches)]
                unchanged = [as_read(key, stored), as_read(switches_key, has_switches)]
                if self._etcd.txn([*unchanged, *(as_read(it.key, [it]) for it in others)], writes).succeeded:
                    break

    def stretches(self, since: float, until: float, now: float, widest: int = WIDTHS[0]) -> Iterator[Stretch]:
        """Stretches that cover the time, as far as it was recorded, and may reach beyond it."""
        for width, start, end in _tiles(since, until, now, [width for width in WIDTHS if width <= widest]):
            first = _key(width, start)
            while True:
                (stored,) = self._etcd.read(get(first, range_end=_key(width, end), limit=READ_AT_ONCE, keys_only=True))
                yield from self._as_listed(stored)
                if len(stored) < READ_AT_ONCE:
                    break
                first = stored[-1].key + b"\0"

    def _as_listed(self, listed: Sequence[Message]) -> list[Stretch]:
        """Reads only those that have changed since a recent question. Callers share the arrays."""
        found = {entry.key: self._decoded.get((entry.key, entry.mod_revision)) for entry in listed}
        if missing := [key for key, stretch in found.items() if stretch is None]:
            decoded = {version: stretch for version, stretch in self._decoded.items() if version[0] not in missing}
            for entry in chain.from_iterable(self._etcd.read(*map(get, missing))):
                found[entry.key] = decoded[entry.key, entry.mod_revision] = Stretch.decode(entry.value)
            self._decoded = dict([*decoded.items()][-KEPT_DECODED:])
        return [replace(stretch) for stretch in found.values() if stretch]

    def identities(self, topology: int) -> np.ndarray | None:
        (stored,) = self._etcd.read(get(keys.numbered(keys.TIMELINE_SWITCHES, topology)))
        if not stored:
            return None
        record = codec.unpack(stored[0].value)
        anew = None if record.get("form") == IDENTITY_FORM else self._identities_of(topology)
        return np.frombuffer(record["identities"], "<u8") if anew is None else anew

    def expire(self, retention_s: float) -> None:
        for width in WIDTHS:
            age_s = min(KEPT_S.get(width, retention_s), retention_s) + width + EXPIRY_SLACK_S
            ages.drop_unchanged(self._etcd, ages.records_aged(self._etcd, _prefix(width), age_s))
        reply = self._etcd.txn((), [get_under(at, keys_only=True) for at in (keys.TIMELINE, keys.TIMELINE_SWITCHES)])
        (kept, listed), none_added = found(reply), unchanged_since(keys.TIMELINE, reply.header.revision)
        none_added.range_end, in_use = end_of(keys.TIMELINE), {keys.number_in(entry.key) for entry in kept}
        ages.drop_unchanged(self._etcd, (it for it in listed if keys.number_in(it.key) not in in_use), none_added)


def finest_kept(moment: float, now: float) -> int:
    return min(width for width in WIDTHS if now - moment <= KEPT_S.get(width, np.inf))


def _tiles(since: float, until: float, now: float, widths: list[int]) -> Iterator[tuple[int, int, int]]:
    """A width, and the starts that are wanted of it: from, and up to."""
    if since >= until:
        return
    width, *finer = widths
    first, end = int(since // width) * width, -int(-until // width) * width
    head = first + width if first < since and finest_kept(since, now) < width else first
    tail = end - width if until < end and finest_kept(max(since, end - width), now) < width else end
    if head > tail:
        yield from _tiles(since, until, now, finer)
        return
    yield from _tiles(since, min(head, until), now, finer)
    if head < tail:
        yield width, head, tail
    yield from _tiles(max(tail, since), until, now, finer)


def key_of(stretch: Stretch) -> bytes:
    return keys.numbered(_key(stretch.width, stretch.start) + b"/", stretch.topology)


def _key(width: int, start: int) -> bytes:
    return keys.numbered(_prefix(width), start)


def _prefix(width: int) -> bytes:
    return keys.numbered(keys.TIMELINE, width) + b"/"
