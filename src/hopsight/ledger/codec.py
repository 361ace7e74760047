"""Records as the bytes that etcd holds: MessagePack or JSON, compressed. Equal records give equal bytes."""

from typing import Any, TypeVar

import msgpack
import numpy as np
import zstandard
from pydantic import BaseModel

from hopsight.base.records import AlertEvent, Coverage, Intent, Notice, Outcome, Seal, Suspect, Tally
from hopsight.ledger.etcd.calls import LedgerUnavailable

Model = TypeVar("Model", bound=BaseModel)

_ZSTD_LEVEL = 1
_OFF_AT = 16  # a field of a view that is now left empty


def _compress(data: bytes) -> bytes:
    """With a checksum, since etcd's database has none."""
    return zstandard.ZstdCompressor(_ZSTD_LEVEL, write_checksum=True).compress(data)


def _decompress(data: bytes) -> bytes:
    try:
        return zstandard.decompress(data)
    except (zstandard.ZstdError, MemoryError) as error:
        raise LedgerUnavailable(f"a store gave a damaged record: {error}") from error


def is_intact(record: bytes) -> bool:
    try:
        _decompress(record)
    except LedgerUnavailable:
        return False
    return True


def pack(*fields: object) -> bytes:
    # NumPy's scalars are the only values here that MessagePack does not know.
    return _compress(msgpack.packb(fields, default=lambda scalar: scalar.item()))


def unpack(data: bytes) -> list[Any]:
    return msgpack.unpackb(_decompress(data))


def encode_intent(intent: Intent) -> bytes:
    return pack(intent.batch, intent.count, intent.plan)


def decode_intent(data: bytes) -> Intent:
    return Intent(*unpack(data))


def encode_seal(seal: Seal) -> bytes:
    # Gaps between exceptions are small, so with each byte of them in a plane of its own three planes are near empty.
    gaps = np.diff(seal.exceptions.astype("<u4"), prepend=np.uint32(0))
    planes = gaps.view(np.uint8).reshape(-1, 4).T.tobytes()
    intent, outcomes = seal.intent, seal.outcomes.astype(np.uint8).tobytes()
    return pack(intent.batch, intent.count, intent.plan, int(seal.usual), planes, outcomes, seal.paths)


def decode_seal(data: bytes) -> Seal:
    batch, count, plan, usual, planes, outcomes, paths = unpack(data)
    gaps = np.frombuffer(planes, np.uint8).reshape(4, -1).T.copy().view("<u4")
    exceptions = np.cumsum(gaps, dtype=np.uint32)
    return Seal(Intent(batch, count, plan), Outcome(usual), exceptions, np.frombuffer(outcomes, np.uint8), paths)


def encode_model(record: BaseModel) -> bytes:
    return _compress(record.model_dump_json().encode())


def decode_model(kind: type[Model], data: bytes) -> Model:
    return kind.model_validate_json(_decompress(data))


def encode_alert(event: AlertEvent) -> bytes:
    return encode_model(event)


def decode_alert(data: bytes) -> AlertEvent:
    return decode_model(AlertEvent, data)


def encode_coverage(coverage: Coverage) -> bytes:
    reasons, floors = coverage.reasons.astype(np.uint8).tobytes(), coverage.floors.astype("<f4").tobytes()
    notices = [notice.model_dump() for notice in coverage.notices]
    tallies, date = (coverage.rechecks, coverage.peers), (coverage.after_revision, coverage.after_s)
    doubts = [suspect.model_dump() for suspect in coverage.suspects], coverage.untested
    rest = coverage.topology, *date, coverage.clean_s, *doubts, coverage.mirrored.tobytes(), ()
    newest = coverage.standing, coverage.gaps, (), coverage.cell_size, coverage.port_floors.astype("<f2").tobytes()
    return pack(reasons, floors, notices, coverage.nodes, *tallies, *rest, *newest)


def off_in_old_view(data: bytes) -> list[str]:
    """The switches that were off in maintenance, by a view from before `remembered.py`."""
    return next(iter(unpack(data)[_OFF_AT:]), [])


def decode_coverage(data: bytes) -> Coverage:
    reasons, floors, notices, nodes, rechecks, peers, topology, revision, after_s, *rest = unpack(data)
    clean_s, suspects, untested, *newer = rest  # an older version's view lacks the last
    lacking = [b"", [], list(clean_s), {}, [], 0, b""][len(newer) :]
    mirrored, _, standing, gaps, _, cell_size, port_floors = newer + lacking
    return Coverage(
        np.frombuffer(reasons, np.uint8),
        np.frombuffer(floors, "<f4"),
        [Notice(**notice) for notice in notices],
        nodes,
        {switch: Tally(*counts) for switch, counts in rechecks.items()},
        Tally(*peers),
        topology,
        revision,
        after_s,
        clean_s,
        [Suspect(**suspect) for suspect in suspects],
        untested,
        np.frombuffer(mirrored, bool),
        standing,
        {switch: tuple(seconds) for switch, seconds in gaps.items()},
        cell_size=cell_size,
        port_floors=np.frombuffer(port_floors, "<f2").astype(np.float32),
    )
