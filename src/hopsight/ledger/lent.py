"""Batches that were sent while the ledger was away, on the word of the api nodes: see journal/without-the-ledger.md.

Their IDs are of an epoch that a prober had reserved, and are used in order from its first. So one intent, the last,
stands for them all. A mark says how far they have been opened, and each is opened once, whoever asks and however often.
"""

from collections.abc import Mapping
from dataclasses import replace

from hopsight.base.records import MAX_BATCH, Intent, batch_id, epoch_of
from hopsight.ledger import codec, epochs, keys
from hopsight.ledger.etcd.calls import MAX_TXN_OPS, Etcd, LedgerUnavailable, get, put, times_written, written

OPENED_AT_ONCE = MAX_TXN_OPS - 1


class MayBorrow(LedgerUnavailable):
    """The prober may ask the api nodes for batches instead."""


def reserve_epoch(etcd: Etcd, least: int) -> int:
    """Reserves an epoch that no prober is ever given. It has no fence, so it can commit no intent. Raises
    LedgerUnavailable."""
    while True:
        last = epochs.LastEpoch.read(etcd)
        if etcd.txn([last.unchanged], [epochs.raising_to(epoch := max(last.number + 1, least))]).succeeded:
            return epoch


def among(etcd: Etcd, unfenced: set[int]) -> set[int]:
    """The unfenced epochs in which batches were lent. Raises LedgerUnavailable."""
    some = sorted(unfenced)[:MAX_TXN_OPS]
    marks = etcd.read(*(get(keys.numbered(keys.LENT, epoch)) for epoch in some)) if some else []
    return {epoch for epoch, mark in zip(some, marks, strict=True) if mark}


def open_some(etcd: Etcd, last: Intent, spent: Mapping[int, int]) -> bool:
    """Opens the next of the batches up to that one. Returns whether none is left. Raises LedgerUnavailable.

    A batch has only the IDs that its prober says it has `spent`, since each gets an outcome if the batch is given up.
    """
    key = keys.numbered(keys.LENT, epoch := epoch_of(last.batch))
    (mark,) = etcd.read(get(key))
    first = keys.number_held(mark) + MAX_BATCH if mark else batch_id(epoch, 0)
    if not (batches := range(first, last.batch + 1, MAX_BATCH)[:OPENED_AT_ONCE]):
        return True
    intents = (replace(last, batch=batch, count=spent.get(batch, last.count)) for batch in batches)
    puts = [put(keys.numbered(keys.OPEN, intent.batch), codec.encode_intent(intent)) for intent in intents]
    reply = etcd.txn([written(key, times_written(mark))], [*puts, put(key, keys.checked_digits(batches[-1]))])
    return reply.succeeded and batches[-1] == last.batch
