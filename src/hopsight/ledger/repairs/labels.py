"""The hosts' labels. Each is one record, with all of its hosts, and one more for each time that those changed.

An import may be too large for one commit. So its labels are first *staged*, where they count for nothing. One commit
then makes it the *pending* import, and from there on they stand for all labels with its keys. Afterwards any api node
*settles* them, a few at a time, into those labels' own records.
"""

import math
import secrets
import threading
import time
from collections.abc import Iterable, Iterator, Sequence
from typing import NamedTuple

from hopsight.base.repairs import Label, LabelChange, LabelHistory, LabelImport
from hopsight.ledger import ages, codec, keys
from hopsight.ledger.archive.index import as_read
from hopsight.ledger.etcd.calls import (
    MAX_TXN_OPS,
    Etcd,
    Message,
    delete,
    delete_under,
    end_of,
    found,
    get,
    get_under,
    put,
    unchanged_since,
    written,
)

MOST_BYTES = 1 << 20  # derived: etcd refuses a request of over 1.5 MB
MOST_WITH_CHANGE = 1_400_000  # likewise
READ_AT_ONCE = 16
REMOVED_KEPT_S = 86_400.0  # chosen: far longer than a request can be held up
STAGED_KEPT_S = 3600.0  # chosen: far longer than an import takes


class LabelTooLarge(Exception):
    pass


class _Pending(NamedTuple):
    record: LabelImport
    revision: int  # at which it was committed
    as_read: Message  # the condition that it is still pending

    @classmethod
    def of(cls, stored: Sequence[Message]) -> "_Pending | None":
        if not stored:
            return None
        record = codec.decode_model(LabelImport, stored[0].value)
        return cls(record, stored[0].mod_revision, as_read(keys.LABEL_IMPORT, stored))

    def replaces(self, name: str, written_at: int) -> bool:
        """Whether the import has yet to be settled in that label's record, which is of that revision."""
        return name.partition("=")[0] in self.record.keys and written_at < self.revision


class LabelStore:
    """Reads and writes the labels. Thread-safe. Any method may raise LedgerUnavailable."""

    def __init__(self, etcd: Etcd) -> None:
        self._etcd, self._lock = etcd, threading.Lock()
        self._stamp, self._generation = b"", b""
        self._records: dict[tuple[bytes, int], Label] = {}  # by key and revision
        self.known: dict[str, Label] = {}  # as last read; replaced whole

    def read(self) -> dict[str, Label]:
        """The same object for as long as nothing changes. Only the records that have changed are fetched."""
        if (stamp := keys.value_held(*self._etcd.read(get(keys.LABELS_CHANGED)))) != self._stamp:
            with self._lock:
                while stamp != self._stamp and not self._catch_up():
                    pass
        return self.known

    def _catch_up(self) -> bool:
        """Fetches the changed records. False if one was written again meanwhile: the others may be from before an
        import."""
        listings = (get_under(prefix, keys_only=True) for prefix in (keys.LABEL, keys.LABEL_STAGED))
        stamp, generation, stored_import, own, staged = self._etcd.read(
            get(keys.LABELS_CHANGED), get(keys.GENERATION), get(keys.LABEL_IMPORT), *listings
        )
        wanted = [(entry.key, entry.mod_revision) for entry in _in_force(_Pending.of(stored_import), own, staged)]
        before = self._records if keys.value_held(generation) == self._generation else {}
        records = {version: before[version] for version in wanted if version in before}
        missing = [key for key, revision in wanted if (key, revision) not in before]
        try:
            for each in self._fetched(missing):
                records[each.key, each.mod_revision] = codec.decode_model(Label, each.value)
        finally:  # so a read that fails need not begin again
            self._records, self._generation = records, keys.value_held(generation)
        if is_whole := all(version in records for version in wanted):
            self.known = {label.name: label for label in records.values() if label.hosts}
            self._stamp = keys.value_held(stamp)
        return is_whole

    def _fetched(self, wanted: list[bytes]) -> Iterator[Message]:
        """Those records. Their sizes are not known, so more are asked for at once while they prove to be small."""
        start, at_once = 0, READ_AT_ONCE
        while some := wanted[start : start + at_once]:
            stored = [each for own in self._etcd.read(*map(get, some)) for each in own]
            yield from stored
            are_small = sum(len(each.value) for each in stored) < MOST_BYTES
            start, at_once = start + at_once, min(2 * at_once, MAX_TXN_OPS) if are_small else READ_AT_ONCE

    def write(self, label: Label, since: int) -> bool:
        """Writes a label; False if it was given other hosts after the revision `since`. That stands, since this request
        may have been held up; and so a label that is removed leaves a record for a while."""
        settled = None
        while True:
            stored_import, stored, changes = self._etcd.read(get(keys.LABEL_IMPORT), *_reads_of(label.name))
            revision = stored[0].mod_revision if stored else 0
            pending = _Pending.of(stored_import)
            if pending and pending != settled and pending.replaces(label.name, revision):
                self._settle(settled := pending, [label.name])
                continue
            records = _checked(label.name, _records_for(label, stored, changes))
            if stored and (codec.decode_model(Label, stored[0].value).imported_in or revision) > since:
                break
            puts = [*(put(*record) for record in records.items()), _new_stamp()]
            unchanged = as_read(keys.LABEL_IMPORT, stored_import), as_read(keys.named(keys.LABEL, label.name), stored)
            if self._etcd.once(unchanged, puts, self._etcd.deadline()).succeeded:
                return True
        standing = self.read().get(label.name)
        return since > 0 and label.hosts == (standing.hosts if standing else ())  # undated, it is no repeat

    def stage(self, label: Label, import_id: str) -> None:
        """Stores a label where it counts only after `commit_import`."""
        _checked(label.name, _records_for(label, *self._etcd.read(*_reads_of(label.name))))
        self._etcd.write(put(keys.named(_staged_in(import_id), label.name), codec.encode_model(label)))

    def commit_import(self, record: LabelImport, labels: int, since: int) -> bool:
        """Replaces all labels that have its keys by those that were staged. False, and nothing is changed, if one of
        them was changed after the revision `since`, or there are not so many `labels`. Safe to repeat."""
        prefix, done = _staged_in(record.id), keys.named(keys.LABEL_IMPORTED, record.id)
        untouched = [unchanged_since(keys.named(keys.LABEL, f"{key}="), since) for key in record.keys]
        for condition in untouched:
            condition.range_end = end_of(condition.key)
        while True:
            is_done, pending, staged = self._etcd.read(
                get(done), get(keys.LABEL_IMPORT), get_under(prefix, keys_only=True)
            )
            own = [entry for entry in staged if keys.name_in(prefix, entry.key).partition("=")[0] in record.keys]
            if is_done or not len(own) == len(staged) == labels:
                return bool(is_done)
            if pending:
                self.settle_import()
                continue
            conditions = [written(keys.LABEL_IMPORT, 0), *(as_read(entry.key, [entry]) for entry in staged[:1])]
            puts = [put(keys.LABEL_IMPORT, codec.encode_model(record)), put(done), _new_stamp(), self._etcd.deadline()]
            reply = self._etcd.txn([*conditions, *untouched], puts, [get(done), get(keys.LABEL_IMPORT)])
            if reply.succeeded or not any(found(reply)):
                return bool(reply.succeeded)

    def settle_import(self, within_s: float = math.inf) -> None:
        """Moves the labels of the pending import, if there is one, into their own records."""
        give_up_at = time.monotonic() + within_s
        while pending := _Pending.of(*self._etcd.read(get(keys.LABEL_IMPORT))):
            prefix = _staged_in(pending.record.id)
            own, staged = self._etcd.read(get_under(keys.LABEL, keys_only=True), get_under(prefix, keys_only=True))
            revisions = dict.fromkeys((keys.name_in(prefix, entry.key) for entry in staged), 0)
            revisions |= {keys.name_in(keys.LABEL, entry.key): entry.mod_revision for entry in own}
            names = [name for name, revision in revisions.items() if pending.replaces(name, revision)]
            for start in range(0, len(names), READ_AT_ONCE):
                if time.monotonic() > give_up_at:
                    return
                self._settle(pending, names[start : start + READ_AT_ONCE])
            self._etcd.txn([pending.as_read], [delete(keys.LABEL_IMPORT), delete_under(prefix), _new_stamp()])

    def _settle(self, pending: _Pending, names: Sequence[str]) -> None:
        """Writes a committed import into those labels' own records. A label that the import lacks is removed. What
        `read` gives stays the same."""
        record, prefix = pending.record, _staged_in(pending.record.id)
        dated = {"at": record.at, "imported_in": pending.revision}
        while True:
            asked = (each for name in names for each in (get(keys.named(prefix, name)), *_reads_of(name)))
            stored_import, *read = self._etcd.read(get(keys.LABEL_IMPORT), *asked)
            if _Pending.of(stored_import) != pending:
                return
            conditions, records, is_all = [pending.as_read], dict[bytes, bytes](), True
            for name, staged, stored, changes in zip(names, read[::3], read[1::3], read[2::3], strict=True):
                if (staged or _with_hosts(stored)) and pending.replaces(name, stored[0].mod_revision if stored else 0):
                    label = _with_hosts(staged) or Label(name=name, hosts=(), by=record.by, at=record.at)
                    own = _records_for(label.model_copy(update=dated), stored, changes)
                    if records and sum(map(len, (records | own).values())) > MOST_WITH_CHANGE:
                        is_all = False
                        break
                    conditions.append(as_read(keys.named(keys.LABEL, name), stored))
                    records |= own
            if not records or (self._etcd.txn(conditions, [put(*it) for it in records.items()]).succeeded and is_all):
                return

    def histories(self, names: Sequence[str]) -> dict[str, LabelHistory]:
        histories = {}
        for start in range(0, len(names), READ_AT_ONCE):
            some = names[start : start + READ_AT_ONCE]
            asked = [it for name in some for it in (get(keys.named(keys.LABEL, name)), get_under(_changes_of(name)))]
            stored_import, *read = self._etcd.read(get(keys.LABEL_IMPORT), *asked)
            if pending := _Pending.of(stored_import):
                self._settle(pending, some)
                read = self._etcd.read(*asked)
            for name, stored, changes in zip(some, read[::2], read[1::2], strict=True):
                decoded = [codec.decode_model(LabelChange, change.value) for change in changes]
                histories[name] = LabelHistory(_with_hosts(stored), decoded)
        return histories

    def expire(self, changes_kept_s: float) -> None:
        """Drops the records of labels that were removed long ago, old changes, and imports that were given up."""
        ages.drop_unchanged(self._etcd, ages.records_aged(self._etcd, keys.LABEL_CHANGE, changes_kept_s))
        ages.drop_unchanged(self._etcd, ages.records_aged(self._etcd, keys.LABEL_IMPORTED, REMOVED_KEPT_S))
        removed, no_import = (
            {it for it, label in self._records.items() if not label.hosts},
            written(keys.LABEL_IMPORT, 0),
        )
        old = ages.records_aged(self._etcd, keys.LABEL, REMOVED_KEPT_S)
        ages.drop_unchanged(self._etcd, (it for it in old if (it.key, it.mod_revision) in removed), no_import)
        staged = ages.records_aged(self._etcd, keys.LABEL_STAGED, STAGED_KEPT_S)
        for import_id in {keys.name_in(keys.LABEL_STAGED, entry.key).partition("/")[0] for entry in staged}:
            self._etcd.txn([no_import], [delete_under(_staged_in(import_id))])


def _in_force(pending: _Pending | None, own: Iterable[Message], staged: Iterable[Message]) -> list[Message]:
    """The records, own or staged, that say which hosts have a label now."""
    if not pending:
        return [*own]
    prefix, named = _staged_in(pending.record.id), ((keys.name_in(keys.LABEL, entry.key), entry) for entry in own)
    imported = {keys.name_in(prefix, entry.key): entry for entry in staged if entry.key.startswith(prefix)}
    return [*(imported | {name: it for name, it in named if not pending.replaces(name, it.mod_revision)}).values()]


def _reads_of(name: str) -> tuple[Message, Message]:
    return get(keys.named(keys.LABEL, name)), get_under(_changes_of(name), keys_only=True)


def _records_for(label: Label, stored: Sequence[Message], changes: Sequence[Message]) -> dict[bytes, bytes]:
    """What to put, given the answers to `_reads_of`."""
    before, records = _with_hosts(stored), {}
    if before and (change := _change(before, label)):
        number = keys.number_in(changes[-1].key) + 1 if changes else 1
        records[keys.numbered(_changes_of(label.name), number)] = codec.encode_model(change)
    label = label.model_copy(update={"began": before.start}) if before else label
    return records | {keys.named(keys.LABEL, label.name): codec.encode_model(label)}


def _checked(name: str, records: dict[bytes, bytes]) -> dict[bytes, bytes]:
    if len(records[keys.named(keys.LABEL, name)]) > MOST_BYTES or sum(map(len, records.values())) > MOST_WITH_CHANGE:
        raise LabelTooLarge(f"{name} has too many hosts for one label: divide them")
    return records


def _new_stamp() -> Message:
    return put(keys.LABELS_CHANGED, secrets.token_hex(8).encode())


def _staged_in(import_id: str) -> bytes:
    return keys.named(keys.LABEL_STAGED, import_id) + b"/"


def _changes_of(name: str) -> bytes:
    return keys.named(keys.LABEL_CHANGE, name) + b"\0/"


def _with_hosts(stored: Sequence[Message]) -> Label | None:
    label = codec.decode_model(Label, stored[0].value) if stored else None
    return label if label and label.hosts else None


def _change(before: Label, after: Label) -> LabelChange | None:
    old, new = set(before.hosts), set(after.hosts)
    gained, lost = tuple(sorted(new - old)), tuple(sorted(old - new))
    return (
        LabelChange(at=max(after.at, before.at), began=before.start, gained=gained, lost=lost) if old != new else None
    )
