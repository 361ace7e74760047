"""The seals that are still in etcd, in the order of their commits."""

import threading
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from itertools import takewhile, zip_longest

from hopsight.base.records import Seal
from hopsight.ledger import codec, keys
from hopsight.ledger.etcd.calls import Etcd, LedgerUnavailable, Message, end_of, found, get, times_written
from hopsight.ledger.rollback import GET_LIFE, Life

# While much is being lost, a seal has hundreds of kilobytes. A read that is too long for one call fails every time.
FIRST_SEALS, MOST_SEALS, FEWEST_SEALS, BYTES_PER_READ = 8, 64, 2, 1 << 20
HINTS_PER_READ = 10_000  # a call may take under a second, so a long backlog is listed in parts


class Trimmed(Exception):
    """A seal went to the archive between the reading of its position and of its contents."""


@dataclass(frozen=True)
class Order:
    """The SEAL_ORDER keys of positions trimmed + 1 to last, as of a revision."""

    trimmed: int = 0
    entries: tuple[bytes, ...] = ()
    revision: int = 0
    life: Life | None = None

    @property
    def last(self) -> int:
        return self.trimmed + len(self.entries)

    def still_stands(self, trimmed: int, last_entry: Sequence[Message]) -> bool:
        """Whether a ledger that is trimmed so far, and has that for the last of the entries, goes on from this order.
        One that was restored may not, before anybody has noted the restore."""
        is_kept = [entry.mod_revision for entry in last_entry] == [self.revision]
        return trimmed >= self.last or (trimmed >= self.trimmed and is_kept)

    def batches_after(self, position: int, limit: int) -> list[int]:
        return [keys.number_in(entry) for entry in self.entries[position - self.trimmed :][:limit]]


class Backlog:
    """Reads the seals in order. Thread-safe. A writer does not know its seal's position: choosing one would make all
    analyzers race for the same key. Readers work it out. Seals are trimmed oldest first, so those in etcd are always
    the last ones counted. The writers' hints keep the search for new ones short."""

    def __init__(self, etcd: Etcd) -> None:
        self._etcd = etcd
        self._order = Order()
        self._lock = threading.Lock()

    def order(self) -> Order:
        known = self._order
        lowest = max(0, known.last - keys.HINT_SLACK)
        first_part = _with_hints(lowest, lowest + HINTS_PER_READ, min_mod_revision=known.revision + 1)
        last_known = get(known.entries[-1] if known.entries else keys.NOTHING)
        reply = self._etcd.txn((), [first_part, last_known, get(keys.SEAL_COUNTER), get(keys.TRIMMED), *GET_LIFE])
        new, there, counter, floor, *marks = found(reply)
        trimmed, life = keys.number_held(floor), Life.of(*marks)
        if known.life and (life != known.life or not known.still_stands(trimmed, there)):
            self._order = Order()
            return self.order()
        if max(trimmed, known.last) + len(new) < times_written(counter):
            start = max(lowest + HINTS_PER_READ, trimmed - keys.HINT_SLACK)
            new = [*new, *self._rest(start, times_written(counter), known.revision, reply.header.revision)]
        entries = known.entries[trimmed - known.trimmed :] + tuple(
            entry.key for entry in sorted(new, key=lambda entry: entry.mod_revision)
        )
        order = Order(trimmed, entries, counter[0].mod_revision if counter else 0, life)
        if order.last != times_written(counter):
            self._order = Order()  # an etcd that has no guards was restored: read it afresh next time
            raise LedgerUnavailable(f"the ledger counts {times_written(counter)} seals, but lists {order.last}")
        with self._lock:
            self._order = max(self._order, order, key=lambda candidate: (candidate.last, candidate.trimmed))
        return order

    def forget(self) -> None:
        """Has the order read afresh. A key that one store had damaged would otherwise stay in it for good."""
        self._order = Order()

    def _rest(self, start: int, count: int, after: int, revision: int) -> Iterator[Message]:
        """Reads the remaining entries, in parts. The last part has no end: a writer's hint is too high once the ledger
        has gone back."""
        lows = [start, *range(start + HINTS_PER_READ, count, HINTS_PER_READ)]
        for low, high in zip_longest(lows, lows[1:]):
            yield from self._etcd.read(_with_hints(low, high, min_mod_revision=after + 1, revision=revision))[0]

    def seals(self, batches: Sequence[int]) -> Iterator[Seal]:
        """Raises Trimmed at the first that is not in etcd."""
        start, size, most = 0, FIRST_SEALS, MOST_SEALS
        while wanted := batches[start : start + size]:
            try:
                answers = self._etcd.read(*(get(keys.numbered(keys.SEAL, batch)) for batch in wanted))
            except LedgerUnavailable:
                if len(wanted) <= FEWEST_SEALS:
                    raise
                size = most = FEWEST_SEALS
                continue
            yield from codec.decode_seals([stored[0].value for stored in takewhile(len, answers)])
            if not all(answers):
                self.forget()
                raise Trimmed
            fitting = BYTES_PER_READ * len(wanted) // sum(stored[0].ByteSize() for stored in answers)
            start, size = start + len(wanted), min(most, max(FEWEST_SEALS, fitting))


def _with_hints(low: int, high: int | None, **options: int) -> Message:
    end = end_of(keys.SEAL_ORDER) if high is None else keys.numbered(keys.SEAL_ORDER, high)
    return get(keys.numbered(keys.SEAL_ORDER, low), range_end=end, **options)
