"""What a guard reads and writes in its own store. Everything here raises CallFailed.

etcd's database has no checksums, so a flipped bit there shows only as a difference from another store.
"""

import hashlib

from hopsight.ledger import keys
from hopsight.ledger.etcd import Member, found, get, put, rpc, times_written

CALL_S, READ_S = 1.0, 10.0
KEYS_PER_READ = 250


def call_comparison(member: Member, occasion: str) -> None:
    """Marks the present revision as the one to compare, unless another store has done so for this occasion."""
    is_called = rpc.Compare(key=keys.COMPARED, target=rpc.Compare.VALUE, value=occasion.encode())
    member.call("KV/Txn", rpc.TxnRequest(compare=[is_called], failure=[put(keys.COMPARED, occasion.encode())]), CALL_S)


def revision_to_compare(member: Member) -> int:
    stored = member.call("KV/Range", rpc.RangeRequest(key=keys.COMPARED), CALL_S).kvs
    return stored[0].mod_revision if stored else 0


def digest(member: Member, revision: int) -> str:
    """Of every key, value and count at that revision, read as a client would read them."""
    start, summary = b"\0", hashlib.sha256()
    while True:
        page = rpc.RangeRequest(key=start, range_end=b"\0", revision=revision, limit=KEYS_PER_READ)
        reply = member.call("KV/Range", page, READ_S)
        for entry in reply.kvs:
            summary.update(entry.SerializeToString())
        if not reply.more:
            return f"{revision}:{summary.hexdigest()}"
        start = reply.kvs[-1].key + b"\0"


def skip_epochs(member: Member, how_many: int, last_at_least: int = 0) -> int:
    """For a ledger that may have forgotten epochs, and so probe IDs. Returns the last that will never be given."""
    request = rpc.TxnRequest(success=[get(keys.EPOCH_COUNTER), get(keys.EPOCHS_SKIPPED)])
    counter, skipped = found(member.call("KV/Txn", request, CALL_S))
    last = max(times_written(counter) + keys.number_held(skipped), last_at_least) + how_many
    value = keys.digits(last - times_written(counter))
    member.call("KV/Put", rpc.PutRequest(key=keys.EPOCHS_SKIPPED, value=value), CALL_S)
    return last
