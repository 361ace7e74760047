"""How far into the alert feed each webhook has got, and whether an api node is sending it the next event."""

import secrets
from typing import Annotated, NamedTuple

from pydantic import BaseModel, BeforeValidator, Field

from hopsight.ledger import codec, keys
from hopsight.ledger.etcd.calls import Etcd, Message, found, get, get_under, put, times_written, written
from hopsight.ledger.rollback import in_generation


class Rejected(NamedTuple):
    """An event that its switch's later ones do not wait for. Only records of ebbdb235 set the other fields."""

    position: int
    switch: str
    is_in_doubt: bool = False
    crashed: bool = False  # the receiver failed on it, and did not reject it
    holds_back: bool = False
    tries_left: int | None = None
    passed_by: int = 0  # the newest event of its switch that was accepted before it
    is_history: bool = False  # it is sent in a form that cannot pass for its switch's present state


StoredRejected = Annotated[Rejected, BeforeValidator(lambda items: items[: len(Rejected._fields)])]  # a newer has more


class Spilled(NamedTuple):
    """Stands for a switch's events from a position on, which wait too and are not listed."""

    after: int
    events: int


class Behind(NamedTuple):
    """How many events a webhook has yet to accept."""

    unsent: int
    rejected: int


class Progress(BaseModel, frozen=True):
    position: int  # of the last event that the receiver accepted or rejected, or that is held
    rejected: tuple[StoredRejected, ...] = ()  # events up to there that are still to be tried again, the oldest first
    held: tuple[tuple[int, str], ...] = ()  # the position and switch of the others that wait
    spilled: dict[str, Spilled] = {}
    missed: tuple[tuple[int, int], ...] = ()  # the first and last of events that are lost, until the receiver is told
    retry_after_s: float = 0  # the receiver asked for so long a wait, which each node counts from reading this
    asked_at: float = 0  # when it asked, by its writer's wall clock, from which a node that starts counts instead
    asked_by: str = ""  # a digest of the URL that asked
    trouble: str | None = None  # of the last node that had the claim, as a sentence for the operator
    began: int = 0  # where the feed ended when the webhook was new
    told: int = 0  # the last generation of the ledger that the receiver was told of
    is_new: bool = False  # it is yet to be told which alerts were open when it `began`
    closed: tuple[str, ...] = ()  # the switches whose lost alerts were resolved since
    claimed: str | None = None  # drawn anew for each attempt, so that a node knows its own claim
    writes: int = Field(0, exclude=True)  # how often the key was put; each change is a compare-and-set on it
    generation: int = Field(0, exclude=True)  # and on this, in which it was read

    @property
    def waiting(self) -> int:
        """How many events up to `position` are neither accepted nor set aside."""
        return len(self.held) + sum(spilled.events for spilled in self.spilled.values())


class _Stored(Progress, frozen=True):
    whole: Progress | None = None  # an earlier release kept a record with `spilled` events here


def _decode(value: bytes) -> Progress:
    stored = codec.decode_plain(_Stored, value)
    progress = stored.whole or Progress.model_construct(**dict(stored))
    # ebbdb235 set failed events aside. Unless their alert is over they go back to their queues, as does a repeat of
    # the event that overtook one.
    failed = [old for old in progress.rejected if old.crashed and not old.is_history]
    held = {(position, old.switch) for old in failed for position in (old.position, old.passed_by) if position}
    rejected = tuple(old for old in progress.rejected if old not in failed)
    return progress.model_copy(update={"rejected": rejected, "held": tuple(sorted(held.union(progress.held)))})


class Deliveries:
    """Each webhook's progress, in the ledger. Thread-safe. Any method may raise LedgerUnavailable."""

    def __init__(self, etcd: Etcd) -> None:
        self._etcd = etcd

    def read(self, webhook: str) -> Progress | None:
        stored, current = self._etcd.read(get(keys.named(keys.DELIVERY, webhook)), get(keys.GENERATION))
        if not stored:
            return None
        as_read = {"writes": times_written(stored), "generation": keys.number_held(current)}
        return _decode(stored[0].value).model_copy(update=as_read)

    def backlogs(self) -> dict[str, Behind]:
        stored, counter = self._etcd.read(get_under(keys.DELIVERY), get(keys.ALERT_COUNTER))
        progress = {keys.name_in(keys.DELIVERY, entry.key): _decode(entry.value) for entry in stored}
        end = times_written(counter)
        return {
            webhook: Behind(end - done.position + done.waiting, len(done.rejected))
            for webhook, done in progress.items()
        }

    def begin(
        self,
        webhook: str,
        position: int,
        generation: int | None = None,
        told: int | None = None,
        began: int = 0,
        is_new: bool = False,
    ) -> None:
        """Does nothing if the webhook has begun already, or the position's generation is over."""
        if generation is None:
            generation = keys.number_held(*self._etcd.read(get(keys.GENERATION)))
        told = generation if told is None else told
        first = Progress(position=position, began=began, told=told, is_new=is_new, writes=1, generation=generation)
        self._write(webhook, first, self._etcd.deadline())

    def claim(self, webhook: str, seen: Progress) -> Progress | None:
        """Claims the right to send the next event; None if anything has changed since `seen`."""
        claim = seen.model_copy(update={"claimed": secrets.token_hex(8), "writes": seen.writes + 1})
        return claim if self._write(webhook, claim, self._etcd.deadline()) else None

    def release(self, webhook: str, claim: Progress, changes: dict[str, object]) -> None:
        """Ends a claim, and writes the changes. If the claim was taken over, the changes count only where nothing else
        has changed. So a position never goes back, and two nodes whose attempts are slow do not undo each other's for
        ever. The claim is kept if the changes have it as `claimed`."""
        now: Progress | None = claim
        while now and now.generation == claim.generation:
            is_as_claimed = now.model_dump(exclude={"claimed"}) == claim.model_dump(exclude={"claimed"})
            claimed = changes.get("claimed") if now.claimed == claim.claimed else now.claimed
            after = now.model_copy(update=(changes if is_as_claimed else {}) | {"claimed": claimed})
            if after == now or self._write(webhook, after.model_copy(update={"writes": now.writes + 1})):
                return
            now = self.read(webhook)

    def _write(self, webhook: str, progress: Progress, *also: Message) -> bool:
        key, value = keys.named(keys.DELIVERY, webhook), codec.encode_plain(progress)
        unchanged = [written(key, progress.writes - 1), in_generation(progress.generation)]
        reply = self._etcd.txn(unchanged, [put(key, value), *also], [get(key)])
        return reply.succeeded or any(stored.value == value for stored in found(reply)[0])
