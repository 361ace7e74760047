"""The hosts' labels. Each is one record, with all of its hosts, and one more for each time that those changed."""

import secrets
import threading
from collections.abc import Sequence

from hopsight.base.repairs import Label, LabelChange, LabelHistory
from hopsight.ledger import ages, codec, keys
from hopsight.ledger.etcd.calls import Etcd, Message, get, get_under, put, unchanged_since

MOST_BYTES = 1 << 20  # derived: etcd refuses a request of over 1.5 MB
MOST_WITH_CHANGE = 1_400_000  # likewise
READ_AT_ONCE = 16
REMOVED_KEPT_S = 86_400.0  # chosen: far longer than a request can be held up


class LabelTooLarge(Exception):
    pass


class LabelStore:
    """Thread-safe. Any method may raise LedgerUnavailable."""

    def __init__(self, etcd: Etcd) -> None:
        self._etcd, self._lock = etcd, threading.Lock()
        self._stamp, self._generation = b"", b""
        self._records: dict[tuple[bytes, int], Label] = {}  # by key and revision
        self.known: dict[str, Label] = {}  # as last read; replaced whole

    def read(self) -> dict[str, Label]:
        """The same object for as long as nothing changes. Only the records that have changed are fetched."""
        if keys.value_held(*self._etcd.read(get(keys.LABELS_CHANGED))) != self._stamp:
            with self._lock:
                self._catch_up()
        return self.known

    def _catch_up(self) -> None:
        stamp, generation, listed = self._etcd.read(
            get(keys.LABELS_CHANGED), get(keys.GENERATION), get_under(keys.LABEL, keys_only=True)
        )
        before = self._records if keys.value_held(generation) == self._generation else {}
        wanted = [(entry.key, entry.mod_revision) for entry in listed]
        records = {version: before[version] for version in wanted if version in before}
        missing = [key for key, revision in wanted if (key, revision) not in before]
        for start in range(0, len(missing), READ_AT_ONCE):
            for stored in self._etcd.read(*map(get, missing[start : start + READ_AT_ONCE])):
                records |= {(each.key, each.mod_revision): codec.decode_model(Label, each.value) for each in stored}
        self._records, self.known = records, {label.name: label for label in records.values() if label.hosts}
        self._stamp, self._generation = keys.value_held(stamp), keys.value_held(generation)

    def write(self, label: Label, since: int) -> bool:
        """False if it was given other hosts after the revision `since`. That stands, since this request may have been
        held up; and so a label that is removed leaves a record for a while."""
        key, past = keys.named(keys.LABEL, label.name), _changes_of(label.name)
        stored, changes = self._etcd.read(get(key), get_under(past, keys_only=True))
        before, records = _with_hosts(stored), {}
        if before and (change := _change(before, label)):
            number = keys.number_in(changes[-1].key) + 1 if changes else 1
            records[keys.numbered(past, number)] = codec.encode_model(change)
        records[key] = codec.encode_model(label.model_copy(update={"began": before.start}) if before else label)
        if len(records[key]) > MOST_BYTES or sum(map(len, records.values())) > MOST_WITH_CHANGE:
            raise LabelTooLarge(f"{label.name} has too many hosts for one label: divide them")
        records[keys.LABELS_CHANGED] = secrets.token_hex(8).encode()
        as_read = unchanged_since(key, min(since, stored[0].mod_revision if stored else 0))
        if self._etcd.txn([as_read], [*(put(*record) for record in records.items()), self._etcd.deadline()]).succeeded:
            return True
        standing = self.read().get(label.name)
        return since > 0 and label.hosts == (standing.hosts if standing else ())  # undated, it is no repeat

    def histories(self, names: Sequence[str]) -> dict[str, LabelHistory]:
        found = {}
        for start in range(0, len(names), READ_AT_ONCE):
            some = names[start : start + READ_AT_ONCE]
            asked = [(get(keys.named(keys.LABEL, name)), get_under(_changes_of(name))) for name in some]
            read = self._etcd.read(*(request for pair in asked for request in pair))
            for name, stored, changes in zip(some, read[::2], read[1::2], strict=True):
                decoded = [codec.decode_model(LabelChange, change.value) for change in changes]
                found[name] = LabelHistory(_with_hosts(stored), decoded)
        return found

    def expire(self, changes_kept_s: float) -> None:
        """Drops the records of labels that were removed long ago, and old changes."""
        ages.drop_unchanged(self._etcd, ages.records_aged(self._etcd, keys.LABEL_CHANGE, changes_kept_s))
        removed = {version for version, label in self._records.items() if not label.hosts}
        old = ages.records_aged(self._etcd, keys.LABEL, REMOVED_KEPT_S)
        ages.drop_unchanged(self._etcd, (entry for entry in old if (entry.key, entry.mod_revision) in removed))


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
