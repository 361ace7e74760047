"""The hosts' labels. Each is one record, with all of its hosts."""

import secrets
import threading

from hopsight.base.repairs import Label
from hopsight.ledger import ages, codec, keys
from hopsight.ledger.etcd.calls import Etcd, get, get_under, put, unchanged_since

MOST_BYTES = 1 << 20  # derived: etcd refuses a request of over 1.5 MB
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
        key, value = keys.named(keys.LABEL, label.name), codec.encode_model(label)
        if len(value) > MOST_BYTES:
            raise LabelTooLarge(f"{label.name} has too many hosts for one label: divide them")
        writes = [put(key, value), put(keys.LABELS_CHANGED, secrets.token_hex(8).encode()), self._etcd.deadline()]
        if self._etcd.txn([unchanged_since(key, since)], writes).succeeded:
            return True
        standing = self.read().get(label.name)
        return since > 0 and label.hosts == (standing.hosts if standing else ())  # undated, it is no repeat

    def expire(self) -> None:
        """Drops the records of labels that were removed long ago."""
        removed = {version for version, label in self._records.items() if not label.hosts}
        old = ages.records_aged(self._etcd, keys.LABEL, REMOVED_KEPT_S)
        ages.drop_unchanged(self._etcd, (entry for entry in old if (entry.key, entry.mod_revision) in removed))
