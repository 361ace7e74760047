"""One reading of the ledger's controls on probing, with the changes that have followed those which a node knows."""

import zlib
from collections.abc import Sequence
from typing import NamedTuple

from hopsight.base.controls import Change, Controls
from hopsight.ledger import codec, keys
from hopsight.ledger.etcd.calls import Etcd, Message, end_of, found, get, get_under
from hopsight.ledger.known_controls import UNRANKED, KnownControls, RankedChange, rank_after, worth_keeping

CHANGES_SHOWN = 50


def decode(stored: Sequence[Message]) -> Controls:
    return codec.decode_model(Controls, stored[0].value) if stored else Controls()


class StoredControls(NamedTuple):
    revision: int
    controls: Sequence[Message]
    last_known: Sequence[Message]  # the log's entry at the number of the last known change
    logged: Sequence[Message]
    repeats: Sequence[Message]
    generation: Sequence[Message]
    lineage: Sequence[Message]
    loss: Sequence[Message]

    @classmethod
    def read(cls, etcd: Etcd, known: KnownControls) -> "StoredControls":
        last, first_new = (keys.numbered(keys.CONTROLS_LOG, known.controls.changes + n) for n in (0, 1))
        reads = [
            get(keys.CONTROLS),
            get(last),
            get(first_new, range_end=end_of(keys.CONTROLS_LOG)),
            get_under(keys.CONTROLS_REPEAT, min_mod_revision=known.revision + 1),
            get(keys.GENERATION),
            get_under(keys.LINEAGE),
            get(keys.LOST),
        ]
        reply = etcd.txn((), reads)
        return cls(reply.header.revision, *found(reply))

    def follows(self, known: KnownControls) -> bool:
        """Whether the ledger still has all that was known."""
        is_same_log = _checksum(self.last_known) == known.last_entry
        return is_same_log and known.may_precede(keys.number_held(self.generation), self.revision)

    def added_to(self, known: KnownControls) -> KnownControls:
        changes, logged, highest = [*known.changes], [*known.last_logged], known.highest
        for entry in sorted([*self.logged, *self.repeats], key=lambda entry: entry.mod_revision):
            change = codec.decode_model(RankedChange, entry.value)
            if change.rank == UNRANKED:
                change = change.model_copy(update={"rank": rank_after(highest, highest[0], entry.mod_revision)})
            highest = max(highest, change.rank)
            changes.append(change)
            if entry.key.startswith(keys.CONTROLS_LOG):
                logged.append(change.rank)
        present, last_logged = decode(self.controls), tuple(logged[-CHANGES_SHOWN:])
        return KnownControls(
            controls=present,
            changes=tuple(worth_keeping(changes, present, last_logged)),
            last_logged=last_logged,
            last_entry=_checksum(self.logged or self.last_known),
            generation=keys.number_held(self.generation),
            revision=self.revision,
        )

    def asked_since(self, generation: int) -> list[Change]:
        """What was surely asked for after that generation had ended. What came with a backup may be of any time."""
        lost_at = self.loss[0].mod_revision if self.loss else 0
        begun_at = (entry.mod_revision for entry in self.lineage if keys.number_in(entry.key) > generation)
        since = min((revision for revision in begun_at if revision >= lost_at), default=self.revision)
        entries = (entry for entry in (*self.logged, *self.repeats) if entry.mod_revision > since)
        return [change for entry in entries if not (change := codec.decode_model(Change, entry.value)).made_again]


def _checksum(entries: Sequence[Message]) -> int:
    return zlib.crc32(entries[-1].value) if entries else 0
