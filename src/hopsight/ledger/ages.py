"""How long ago a record was last written, by no machine's wall clock.

Api nodes leave a mark in the ledger for each ten minutes of the archive's clock, which counts only running time. A
record is at least as old as any mark with a later revision. So no wrong clock can age it.
"""

from collections.abc import Iterable, Sequence

from hopsight.ledger import keys
from hopsight.ledger.archive import clock
from hopsight.ledger.archive.index import as_read
from hopsight.ledger.etcd.calls import MAX_TXN_OPS, Etcd, Message, delete, delete_range, get, get_under, put

MARK_S = 600  # chosen: records stay for up to this much longer than they must


def leave_mark(etcd: Etcd) -> None:
    """Notes that all written so far is from before the mark's time. Raises LedgerUnavailable, as do the others."""
    if (now := clock.read(etcd)) is not None:
        moment = (int(now) // MARK_S + 1) * MARK_S
        etcd.txn([clock.is_before(moment)], [put(keys.numbered(keys.AGE_MARK, moment))])


def revision_aged(etcd: Etcd, age_s: float) -> int:
    """The revision up to which all that was written is at least `age_s` old. 0 if nothing is known to be."""
    marks = _marks_aged(etcd, age_s)
    return marks[-1].mod_revision if marks else 0


def records_aged(etcd: Etcd, prefix: bytes, age_s: float) -> Sequence[Message]:
    """The records under the prefix that have not been written for `age_s`, without their values."""
    revision = revision_aged(etcd, age_s)
    return etcd.read(get_under(prefix, keys_only=True, max_mod_revision=revision))[0] if revision else ()


def drop_marks(etcd: Etcd, longest_age_s: float) -> None:
    """Keeps those that tell any age up to `longest_age_s`."""
    if marks := _marks_aged(etcd, longest_age_s):
        etcd.write(delete_range(keys.AGE_MARK, marks[-1].key))


def drop_unchanged(etcd: Etcd, records: Iterable[Message], *conditions: Message) -> None:
    """Deletes records, as they were read. If one has been written since, it and some others stay for the next time."""
    records, at_once = list(records), MAX_TXN_OPS - len(conditions)
    for start in range(0, len(records), at_once):
        some = records[start : start + at_once]
        etcd.txn([*conditions, *(as_read(each.key, [each]) for each in some)], [delete(each.key) for each in some])


def _marks_aged(etcd: Etcd, age_s: float) -> Sequence[Message]:
    latest = max((clock.read(etcd) or 0) - age_s, 0)
    return etcd.read(get(keys.AGE_MARK, range_end=keys.numbered(keys.AGE_MARK, int(latest) + 1)))[0]
