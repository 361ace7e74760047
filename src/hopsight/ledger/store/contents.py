"""What a guard reads and writes in a store. Everything here raises CallFailed.

etcd's database has no checksums, so a flipped bit there shows only as a difference from another store.
"""

from collections.abc import Iterable, Iterator

from hopsight.ledger import codec, keys
from hopsight.ledger.etcd.calls import Member, Message, put, rpc
from hopsight.ledger.etcd.damage import fails_checksum

CALL_S, READ_S = 1.0, 10.0
SLOWEST_BYTES_PER_S = 10 * 2**20  # at which a database is summed, from a busy disk
KEYS_PER_READ = 250
MOST_READS = 32  # for each, etcd walks all the keys that follow, whatever the limit
WITH_CHECKSUM = (
    *(keys.ALERT, keys.LATEST_ALERT, keys.ALERTS_OPEN, keys.ALERTS_INDEX, keys.ALERTS_FILE, keys.CURVE),
    keys.ALERTS_PACK,
    *(keys.OPEN, keys.SEAL, keys.COVERAGE, keys.MEMORY, keys.TOPOLOGY, keys.APPLIED, keys.CONTROLS),
)


def call_comparison(member: Member, key: bytes, occasion: str) -> None:
    """Marks the present revision as the one to compare, unless another store has done so for this occasion."""
    is_called = rpc.Compare(key=key, target=rpc.Compare.VALUE, value=occasion.encode())
    member.call("KV/Txn", rpc.TxnRequest(compare=[is_called], failure=[put(key, occasion.encode())]), CALL_S)


def mark_recovery(member: Member, generation: int, stops: Iterable[str]) -> None:
    """Calls a comparison for a recovery, with the generation in it so that a backup tells that."""
    call_comparison(member, keys.RECOVERED, f"{''.join(stops)}/{generation}")


def generation_in(recovery: Message) -> int:
    generation = recovery.value.partition(b"/")[2]
    return int(generation) if generation.isdigit() else 0


def last_comparison(member: Member, key: bytes) -> tuple[str, int]:
    """The last comparison's occasion, and its revision on this store. Damage that fails a condition puts a store's
    revisions behind."""
    stored = member.call("KV/Range", rpc.RangeRequest(key=key), CALL_S).kvs
    return (stored[0].value.hex(), stored[0].mod_revision) if stored else ("", 0)


def checksum(member: Member, revision: int, database_bytes: int) -> Message:
    """The checksum of every entry up to that revision that has outlived the last compaction, which the reply names."""
    timeout_s = CALL_S + database_bytes / SLOWEST_BYTES_PER_S
    return member.call("Maintenance/HashKV", rpc.HashKVRequest(revision=revision), timeout_s)


def digest(member: Member, revision: int) -> str:
    """A digest by which to compare stores that have applied the same log, and do not compact."""
    status = member.call("Maintenance/Status", rpc.StatusRequest(), CALL_S)
    return f"{revision}:{checksum(member, revision, status.dbSizeInUse).hash}"


def is_damaged_record(entry: Message) -> bool:
    """Whether an entry fails its own checksum. Only some kinds have one."""
    return not codec.is_intact(entry.value) if entry.key.startswith(WITH_CHECKSUM) else fails_checksum(entry)


def entries(member: Member, start: bytes = b"\0", end: bytes = b"\0") -> Iterator[Message]:
    """A store's entries in that range, read page by page. Each page is of the present, since etcd does not keep a
    revision for long."""
    limit = KEYS_PER_READ
    while True:
        page = rpc.RangeRequest(key=start, range_end=end, limit=limit)
        reply = member.call("KV/Range", page, READ_S)
        yield from reply.kvs
        if not reply.more:
            return
        start, limit = reply.kvs[-1].key + b"\0", max(limit, reply.count // MOST_READS)
