"""The operators' controls on probing, and the log of their changes.

A prober commits each batch on condition that the controls are still those by which it planned. So it learns of a change
at its next commit, and one that is cut off has nothing left to send after SEND_WITHIN_S: see journal/controls.md.

Probers and api nodes are witnesses. Each keeps the controls on its own disk, and makes again the changes that a ledger
which has gone back lacks. After such a loss no batch is committed until every witness has done so, or had time to.
"""

import hashlib
import secrets
import threading
import time
from collections.abc import Sequence
from pathlib import Path
from typing import NamedTuple

import structlog

from hopsight.base.config import Config
from hopsight.base.controls import Change, Controls
from hopsight.ledger import codec, keys
from hopsight.ledger.epochs import LastEpoch
from hopsight.ledger.etcd.calls import (
    GIVE_UP_S,
    Etcd,
    LedgerUnavailable,
    Message,
    delete_under,
    end_of,
    found,
    get,
    get_under,
    holds,
    put,
    unchanged_since,
    written,
)
from hopsight.ledger.known_controls import KnownControls, RankedChange, rank_after
from hopsight.ledger.stored_controls import CHANGES_SHOWN, StoredControls

MADE_AGAIN_AT_ONCE = 100  # derived: they fit one transaction, and are more than the last changes that a witness keeps
MOST_STEPS = 30  # derived: twice as many as it takes to make the most rules again
WITNESS_WAIT_S = 3.0  # derived: a node that can reach the ledger looks twice a second, and gives up a call after 2 s

log = structlog.get_logger()


class Witness(NamedTuple):
    name: str
    file: Path
    everyone: frozenset[str]

    @classmethod
    def of(cls, config: Config, node: str) -> "Witness | None":
        everyone = frozenset([*config.probers, *config.apis])
        return cls(node, config.state_dir / node / "probing-rules", everyone) if node in everyone else None


def unchanged(stamp: str) -> Message:
    return holds(keys.CONTROLS_STAMP, keys.with_checksum(stamp.encode())) if stamp else written(keys.CONTROLS_STAMP, 0)


class ControlStore:
    """Reads and changes the controls in the ledger. Thread-safe. Any method may raise LedgerUnavailable."""

    def __init__(self, etcd: Etcd, witness: Witness | None = None) -> None:
        self._etcd, self._witness, self._lock = etcd, witness, threading.Lock()
        self._known = KnownControls.load(witness.file) if witness else KnownControls()
        self._doubt = b"", 0.0  # the last that this node has seen, and since when

    def read(self) -> Controls:
        """The same object for as long as nothing changes."""
        return self.read_beside()[0].controls

    def read_beside(self, *gets: Message) -> tuple[KnownControls, Message]:
        """The controls, and a reply that begins with the answers to `gets` at the same moment. Usually it takes one
        commit."""
        for _ in range(MOST_STEPS):
            known = self._known
            reply = self._etcd.txn(_all_known(known), [*gets, get_under(keys.RULES_IN_DOUBT), get(keys.GENERATION)])
            if reply.succeeded and known.may_precede(keys.number_held(found(reply)[-1]), reply.header.revision):
                self._vouch(found(reply)[-2])
                return known, reply
            if not self._lock.acquire(timeout=GIVE_UP_S):
                raise LedgerUnavailable("the rules on probing are still being read")
            try:
                self._catch_up()
            finally:
                self._lock.release()
        raise LedgerUnavailable("the rules on probing keep changing, or a store has damaged them")

    def allowing(self, stamp: str) -> list[Message]:
        """The conditions for committing a batch that was planned by the controls with that stamp."""
        if not self._witness:
            return [unchanged(stamp)]
        return [unchanged(stamp), unchanged(self._known.controls.stamp), written(keys.RULES_IN_DOUBT, 0)]

    def last_changes(self, controls: Controls) -> list[Change]:
        """The changes that led to these controls, the newest first."""
        return _changes_in(*self._etcd.read(_log_before(controls)))[::-1]

    def change(self, change: Change, since: int) -> Controls | None:
        """Makes a change; None if one that bears on it was asked for after the revision `since`. That stands: this
        request may have waited at a paused node, while its client went on at another. Raises TooManyRules."""
        deadline = self._etcd.deadline()
        while True:
            known, epoch = self.read_beside()[0], LastEpoch.read(self._etcd).number
            logs = (get_under(key, min_mod_revision=since + 1) for key in (keys.CONTROLS_LOG, keys.CONTROLS_REPEAT))
            reply = self._etcd.txn((), [*logs])
            is_overtaken = any(change.bears_on(later) for stored in found(reply) for later in _changes_in(stored))
            ranked = RankedChange(**dict(change), rank=rank_after(known.highest, epoch, reply.header.revision))
            after = known.controls.after(change)
            if is_overtaken and (after != known.controls or not since):  # without a date it cannot pass for a repeat
                return None
            if after == known.controls:  # it is recorded all the same, so that no earlier change can later undo it
                writes = [] if is_overtaken else [put(_repeat_key(change), codec.encode_model(ranked))]
            else:
                after, writes = _writing(known.controls, [ranked])
            if self._etcd.once(_all_known(known), writes, deadline).succeeded:
                self.read()  # so that this node has it on its disk before it confirms
                return after

    def _catch_up(self) -> None:
        """One step towards knowing the ledger's controls: it makes lost changes again, or else takes those over."""
        known = self._known
        stored = StoredControls.read(self._etcd, known)
        if stored.follows(known):
            present = stored.added_to(known)
        else:
            stored = StoredControls.read(self._etcd, KnownControls())
            present = stored.added_to(KnownControls())
            if self._witness and (lost := known.to_make_again(present.changes, stored.asked_since(known.generation))):
                writes = _writing(present.controls, lost[: len(lost) % MADE_AGAIN_AT_ONCE or MADE_AGAIN_AT_ONCE])[1]
                if self._etcd.txn(_all_known(present), writes).succeeded:
                    log.warning("the ledger had lost changes to the rules on probing, so they were made again")
                return
        if present.controls == known.controls:
            present = present.model_copy(update={"controls": known.controls})
        if self._witness:
            present.save(self._witness.file)
        self._known = present

    def _vouch(self, doubt: Sequence[Message]) -> None:
        """Says that the ledger has all that this node knows of. The last witness to do so ends the doubt."""
        if not (self._witness and doubt):
            return
        if self._doubt[0] != doubt[0].value:
            self._doubt = doubt[0].value, time.monotonic()
        own, vouched = self._witness.name, {keys.name_in(keys.RULES_IN_DOUBT, entry.key) for entry in doubt}
        same_doubt = [holds(keys.RULES_IN_DOUBT, doubt[0].value)]
        if self._witness.everyone <= {own, *vouched} or time.monotonic() > self._doubt[1] + WITNESS_WAIT_S:
            self._etcd.txn(same_doubt, [delete_under(keys.RULES_IN_DOUBT)])
        elif own not in vouched:
            self._etcd.txn(same_doubt, [put(keys.named(keys.RULES_IN_DOUBT, own))])


def doubting() -> list[Message]:
    """The writes by which a ledger that has lost some makes probers wait for the witnesses."""
    vouched = delete_under(keys.RULES_IN_DOUBT, keys.RULES_IN_DOUBT + b"\0")
    return [vouched, put(keys.RULES_IN_DOUBT, secrets.token_hex(8).encode())]


def _all_known(known: KnownControls) -> list[Message]:
    """The conditions that there has been no change since, nor a repeat."""
    none_repeated = unchanged_since(keys.CONTROLS_REPEAT, known.revision)
    none_repeated.range_end = end_of(keys.CONTROLS_REPEAT)
    return [unchanged(known.controls.stamp), none_repeated]


def _writing(before: Controls, changes: Sequence[Change]) -> tuple[Controls, list[Message]]:
    after, writes = before, []
    for number, change in enumerate(changes, before.changes + 1):
        after = after.after(change).model_copy(update={"changes": number, "stamp": secrets.token_hex(8)})
        writes.append(put(keys.numbered(keys.CONTROLS_LOG, number), codec.encode_model(change)))
    stamp = keys.with_checksum(after.stamp.encode())
    return after, [*writes, put(keys.CONTROLS, codec.encode_model(after)), put(keys.CONTROLS_STAMP, stamp)]


def _log_before(controls: Controls) -> Message:
    first, end = (keys.numbered(keys.CONTROLS_LOG, max(0, controls.changes + 1 - n)) for n in (CHANGES_SHOWN, 0))
    return get(first, range_end=end)


def _changes_in(stored: Sequence[Message]) -> list[Change]:
    return [codec.decode_model(Change, entry.value) for entry in stored]


def _repeat_key(change: Change) -> bytes:
    """The key for a repeated request. All that ask the same share it, so a timer that repeats its request takes no more
    room."""
    asked = change.model_dump_json(include={"action", "places"})
    return keys.named(keys.CONTROLS_REPEAT, hashlib.sha256(asked.encode()).hexdigest()[:16])
