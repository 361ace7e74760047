"""A ledger that has gone back: it was restored, or every disk that held its last writes was lost.

That can happen only while the stores have no quorum, and they begin a generation before they serve again: see
`lineage`. If it begins at a revision which a client had already seen, the writes from there on are gone.
A ledger that was founded anew cannot know that it replaces another. So each api node keeps its ledger's first
generation on its own disk. With an etcd of the operator's own, which begins none, it also keeps how far that has got:
see `reached`. A node that lacks that record begins a generation, so that readers and receivers check what they hold.
"""

import random
import secrets
import time
from collections.abc import Sequence
from pathlib import Path
from typing import NamedTuple

import structlog

from hopsight.base.records import LostWrites
from hopsight.ledger import codec, controls, epochs, keys
from hopsight.ledger.etcd.calls import (
    Etcd,
    Message,
    delete,
    delete_under,
    get,
    get_under,
    holds,
    put,
    times_written,
    written,
)
from hopsight.ledger.etcd.damage import with_checksum, without_checksum
from hopsight.ledger.kept_number import keep_number, read_number
from hopsight.ledger.lineage import Generation, Lineage
from hopsight.ledger.reached import Reached

ID_SPREAD = 1_000_000  # if the clock is behind the last generation, chance keeps two that follow it apart
FOUNDED_ANEW = "the stores have lost all confirmed writes: their ledger was founded anew"
UNNOTED_RESTORE = "etcd has lost confirmed writes: it was restored or emptied, and `note-restore` was not run"
GET_LIFE = get(keys.RECOVERED), get(keys.GENERATION)

log = structlog.get_logger()


class Life(NamedTuple):
    """A stretch in which the ledger is not known to have gone back. What was read in one is not to be used in another,
    where its positions and revisions may mean something else."""

    recovery: bytes  # the stores' last. An etcd of the operator's own has none
    generation: bytes

    @classmethod
    def of(cls, recovered: Sequence[Message], generation: Sequence[Message]) -> "Life":
        """From the answers to GET_LIFE."""
        return cls(keys.value_held(recovered), keys.value_held(generation))

    @property
    def unchanged(self) -> list[Message]:
        """The conditions for a write that was decided on what was read in it."""
        named = zip((keys.RECOVERED, keys.GENERATION), self, strict=True)
        return [holds(key, value) if value else written(key, 0) for key, value in named]


def note_recovery(etcd: Etcd, occasion: str) -> None:
    """Begins a generation, unless another store has for this occasion. Raises LedgerUnavailable."""
    while True:
        current, recovered = etcd.read(get(keys.GENERATION), get(keys.GENERATION_OCCASION))
        if keys.value_held(recovered) == occasion.encode():
            return
        last = epochs.LastEpoch.read(etcd)
        skip = [epochs.raising_to(epochs.past_any_lost(last.number))] if last.number else []
        _begin(etcd, current, last, [put(keys.GENERATION_OCCASION, occasion.encode()), *skip])


def note_loss(etcd: Etcd, loss: LostWrites, last_epoch_at_least: int = 0, may_have_grown: bool = False) -> int:
    """Returns the last epoch that will never be given. Raises LedgerUnavailable.

    In a ledger that `may_have_grown` since it went back, readers go on from the api nodes' last mark.
    """
    while True:
        current, marks = etcd.read(get(keys.GENERATION), get_under(keys.REACHED))
        sure = max((Reached.of(keys.number_held([mark])) for mark in marks if may_have_grown), default=None)
        if last := _try_to_note(etcd, current, loss, last_epoch_at_least, sure=sure):
            return last


def _try_to_note(
    etcd: Etcd,
    current: Sequence[Message],
    loss: LostWrites,
    last_epoch: int = 0,
    after: int = 0,
    sure: Reached | None = None,
) -> int | None:
    """Begins a generation that records a loss of writes; None if another node came first. The ledger may have forgotten
    epochs, and so probe IDs. It cannot know how far each prober had got in its epoch, so all must take a new one. Its
    view of coverage is old, and must not pass for the present."""
    known = epochs.LastEpoch.read(etcd)
    last = epochs.past_any_lost(max(known.number, last_epoch))
    changes = [
        epochs.raising_to(last),
        delete_under(keys.FENCE),
        delete(keys.COVERAGE),
        delete_under(keys.CELL_COVERAGE),
        *controls.doubting(),
        put(keys.LOST, codec.encode_plain(loss.model_copy(update={"at": time.time()}))),
    ]
    return last if _begin(etcd, current, known, changes, lost=True, after=after, sure=sure) else None


def _begin(
    etcd: Etcd,
    current: Sequence[Message],
    epoch: epochs.LastEpoch,
    changes: list[Message],
    lost: bool = False,
    after: int = 0,
    sure: Reached | None = None,
) -> bool:
    """Begins a generation; False if the last is no longer `current`, or an epoch was taken or a feed grew meanwhile.

    If the feeds may have grown since they went back, it begins at the ends that are `sure` to be from before that.
    """
    alerts, seals = map(times_written, etcd.read(get(keys.ALERT_COUNTER), get(keys.SEAL_COUNTER)))
    last, now_ms = max(keys.number_held(current), after), time.time_ns() // 1_000_000
    new_id = now_ms if now_ms > last else last + random.SystemRandom().randint(1, ID_SPREAD)
    kept = (min(alerts, sure.alerts), min(seals, sure.seals)) if sure else (alerts, seals)
    generation = Generation(id=new_id, alerts=kept[0], seals=kept[1], lost=lost, undated_alerts=alerts - kept[0])
    record = with_checksum(codec.to_json(generation))
    unchanged = [
        holds(keys.GENERATION, current[0].value) if current else written(keys.GENERATION, 0),
        written(keys.ALERT_COUNTER, alerts),
        written(keys.SEAL_COUNTER, seals),
        epoch.unchanged,
    ]
    begin = [put(keys.GENERATION, keys.checked_digits(new_id)), put(keys.numbered(keys.LINEAGE, new_id), record)]
    return etcd.txn(unchanged, [*begin, *changes]).succeeded


def in_generation(generation: int) -> Message:
    """The condition for a write that was decided on what that generation held."""
    return holds(keys.GENERATION, keys.checked_digits(generation)) if generation else written(keys.GENERATION, 0)


class Rollbacks:
    """Watches for them. Thread-safe. Any method may raise LedgerUnavailable."""

    def __init__(self, etcd: Etcd, founding_file: Path | None = None, reached_file: Path | None = None) -> None:
        self.lineage = Lineage()  # as last read, by any thread
        self.loss: LostWrites | None = None  # the last that anyone has noted in the ledger
        self._etcd, self._founding_file, self._founding = etcd, founding_file, read_number(founding_file)
        self._reached_file, self._reached = reached_file, Reached.of(read_number(reached_file))
        self._reached_key = keys.named(keys.REACHED, reached_file.parent.name if reached_file else "")
        self._is_compared, self._start = False, secrets.token_hex(8)

    def keep_ends(self) -> None:
        """Notes on disk how far the feeds have got. Call it from one thread, which may wait for the disk."""
        if self._reached_file:
            reached, unchanged = self._compare_ends()
            mark = reached._replace(marks=max(reached.marks, self._reached.marks) + 1)
            if self._etcd.txn([unchanged], [put(self._reached_key, keys.checked_digits(mark.number))]).succeeded:
                keep_number(self._reached_file, mark.number)
                self._reached = mark

    def _compare_ends(self) -> tuple[Reached, Message]:
        """Notes a loss if the ledger is short of what this node has seen. Also gives the condition for a new mark."""
        if is_new := not (self._is_compared or self._reached.number):
            note_recovery(self._etcd, self._start)
        while True:
            earlier, wanted = self._reached, (keys.GENERATION, keys.ALERT_COUNTER, keys.SEAL_COUNTER, self._reached_key)
            current, alerts, seals, own, records = self._etcd.read(*map(get, wanted), get_under(keys.LINEAGE))
            marked = Reached.of(keys.number_held(own))
            reached = Reached(keys.number_held(current), times_written(alerts), times_written(seals), marked.marks)
            is_noted = any(later.lost for later in _decode(records, ())[0].after(earlier.generation))
            if is_noted or not reached.is_short_of(earlier):
                if is_new:  # or a restart before its first mark would begin another generation
                    keep_number(self._reached_file, Reached(reached.generation, 0, 0).number)
                self._is_compared = True
                return reached, holds(self._reached_key, own[0].value) if own else written(self._reached_key, 0)
            loss, sure = LostWrites(text=UNNOTED_RESTORE), marked if earlier.marks else None
            if _try_to_note(self._etcd, current, loss, after=earlier.generation, sure=sure):
                log.error(UNNOTED_RESTORE)

    def check(self) -> Lineage:
        """The lineage at a moment during the call. First notes a loss that this client has seen, and the stores could
        not."""
        return self.lineage_of(*self._etcd.read(get(keys.GENERATION)))

    def lineage_of(self, current: Sequence[Message]) -> Lineage:
        """Does what `check` does, for a caller that has just read `keys.GENERATION`. If that has changed since, it is a
        later one."""
        if self._reached_file and not self._is_compared:
            self._compare_ends()
            return self.check()
        lineage = self.lineage
        if lineage.current.id == keys.number_held(current) and len(self._etcd.seen) <= 1:
            return lineage
        while True:
            seen, founding = dict(self._etcd.seen), self._founding
            current, records, noted = self._etcd.read(get(keys.GENERATION), get_under(keys.LINEAGE), get(keys.LOST))
            lineage, loss = _decode(records, noted)
            seen.pop(keys.value_held(current), None)
            if not (news := _unnoted_loss(lineage, seen) or _unnoted_founding(lineage, founding)):
                break
            generation, text = news
            if _try_to_note(self._etcd, current, LostWrites(text=text), after=generation):
                log.error(text)
        for generation_value in seen:
            self._etcd.seen.pop(generation_value, None)
        if (later := lineage.after(0)) and later[0].id != founding:
            self._founding = later[0].id
            keep_number(self._founding_file, later[0].id)
        self.lineage, self.loss = lineage, loss
        return lineage


def _decode(records: Sequence[Message], noted: Sequence[Message]) -> tuple[Lineage, LostWrites | None]:
    later = [
        codec.decode_plain(Generation, without_checksum(r.value)).model_copy(update={"revision": r.mod_revision})
        for r in records
    ]
    return Lineage((Generation(), *later)), codec.decode_plain(LostWrites, noted[0].value) if noted else None


def _unnoted_founding(lineage: Lineage, founding: int) -> tuple[int, str] | None:
    """What `_unnoted_loss` gives, for a client whose last ledger began with the generation `founding`."""
    is_known = lineage.has(founding) or any(each.lost for each in lineage.after(founding))
    return None if is_known else (founding, FOUNDED_ANEW)


def _unnoted_loss(lineage: Lineage, seen: dict[bytes, int]) -> tuple[int, str] | None:
    """The generation in which a client saw more than the ledger now has of it, and a sentence."""
    for value, revision in seen.items():
        generation = int(without_checksum(value) or 0)
        later = lineage.after(generation)
        if any(each.lost for each in later):
            continue
        if not lineage.has(generation):
            return generation, "the stores have lost confirmed writes, and one of their own recoveries with them"
        if later and later[0].revision <= revision:
            lost = revision + 1 - later[0].revision
            cause = "every disk that held them is empty or old"
            return generation, f"the stores have lost at least {lost} confirmed writes: {cause}"
    return None
