"""Verifications: an api node asks for one, the probers add their counts, and the first result stands."""

from collections.abc import Mapping

import numpy as np

from hopsight.base.repairs import Verification
from hopsight.ledger import ages, codec, keys
from hopsight.ledger.etcd.calls import (
    Etcd,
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


def under_way(etcd: Etcd) -> tuple[list[Verification], int]:
    """The verifications that are under way, and the revision at which they were read."""
    reply = etcd.txn((), [get_under(keys.VERIFYING)])
    return [codec.decode_model(Verification, entry.value) for entry in found(reply)[0]], reply.header.revision


def begin(etcd: Etcd, asked: Verification, revision: int) -> bool:
    """Asks for a verification; False if any has begun after that revision."""
    alone = unchanged_since(keys.VERIFYING, revision)
    alone.range_end = end_of(keys.VERIFYING)
    writes = [put(keys.named(keys.VERIFYING, asked.id), codec.encode_model(asked))]
    return bool(etcd.once([alone, written(keys.named(keys.VERIFIED, asked.id), 0)], writes, etcd.deadline()).succeeded)


def exchange(etcd: Etcd, sender: str, counts: Mapping[str, np.ndarray]) -> list[Verification]:
    """A prober's totals so far, by ID, for those that are under way. Each of its starts has a `sender` of its own."""
    for name, table in counts.items():
        value = codec.pack(shape=table.shape, counts=table.astype("<i8").tobytes())
        key = keys.named(keys.VERIFY_COUNTS, f"{name}/{sender}")
        etcd.txn([written(keys.named(keys.VERIFYING, name), 1)], [put(key, value)])
    return under_way(etcd)[0]


def read(etcd: Etcd, name: str) -> tuple[Verification | None, list[np.ndarray], bytes]:
    """The request and each sender's counts, while it is under way; or else its result."""
    asked, counts, result = etcd.read(
        get(keys.named(keys.VERIFYING, name)),
        get_under(keys.named(keys.VERIFY_COUNTS, f"{name}/")),
        get(keys.named(keys.VERIFIED, name)),
    )
    tables = [
        np.frombuffer(each["counts"], "<i8").reshape(each["shape"])
        for each in (codec.unpack(entry.value) for entry in counts)
    ]
    return codec.decode_model(Verification, asked[0].value) if asked else None, tables, keys.value_held(result)


def conclude(etcd: Etcd, name: str, result: bytes) -> None:
    request = keys.named(keys.VERIFYING, name)
    done = [delete(request), delete_under(keys.named(keys.VERIFY_COUNTS, f"{name}/"))]
    etcd.txn([written(request, 1)], [*done, put(keys.named(keys.VERIFIED, name), result)])


def results(etcd: Etcd) -> list[bytes]:
    return [entry.value for entry in etcd.read(get_under(keys.VERIFIED))[0]]


def revise(etcd: Etcd, name: str, result: bytes) -> None:
    etcd.txn((), [put(keys.named(keys.VERIFIED, name), result)])


def expire(etcd: Etcd, retention_s: float) -> None:
    ages.drop_unchanged(etcd, ages.records_aged(etcd, keys.VERIFIED, retention_s))
